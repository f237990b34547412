strew_add_library(gateway strew_volume)
add_subdirectory(vhost)
