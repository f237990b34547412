strew_add_test(cli strew_cli rapidcheck)
if(NOT STREW_SANITIZERS)
  target_link_libraries(cli_test PRIVATE mimalloc strew_allocation)
endif()
