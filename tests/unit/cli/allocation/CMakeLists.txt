# A build with sanitizers uses their allocator.
if(NOT STREW_SANITIZERS)
  strew_add_test(allocation mimalloc strew_allocation strew_cli)
endif()
