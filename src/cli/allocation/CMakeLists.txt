# An object library, because it replaces the global operator new of each program that links it.
add_library(strew_allocation OBJECT block_cache.cc)
target_link_libraries(strew_allocation PRIVATE strew_base)
