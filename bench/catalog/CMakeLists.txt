add_executable(strew_catalog_bench main.cc catalog_fill.cc node_thread.cc)
target_link_libraries(strew_catalog_bench PRIVATE strew_node strew_linux)
target_include_directories(strew_catalog_bench PRIVATE ${PROJECT_SOURCE_DIR})
