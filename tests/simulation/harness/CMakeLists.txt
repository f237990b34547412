strew_add_library(simulation_harness strew_simulator strew_node strew_gateway strew_controller)
target_include_directories(strew_simulation_harness PUBLIC ${PROJECT_SOURCE_DIR})

add_executable(strew_simulate main.cc ${PROJECT_SOURCE_DIR}/src/cli/allocator.cc)
if(NOT STREW_SANITIZERS)
  target_link_libraries(strew_simulate PRIVATE mimalloc strew_allocation)
  target_compile_definitions(strew_simulate PRIVATE STREW_USES_MIMALLOC)
endif()
target_link_libraries(strew_simulate PRIVATE strew_simulation_harness strew_linux)
