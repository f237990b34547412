# A build with sanitizers uses their allocator.
if(NOT STREW_SANITIZERS)
  strew_add_test(allocation mimalloc strew_cli)
  target_sources(allocation_test PRIVATE ${PROJECT_SOURCE_DIR}/src/cli/allocation/block_cache.cc)
endif()
