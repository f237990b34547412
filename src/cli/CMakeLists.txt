pkg_check_modules(CLI_LIBRARIES REQUIRED IMPORTED_TARGET cpp-httplib libsystemd prometheus-cpp-core tomlplusplus)
strew_add_library(cli strew_node strew_vhost strew_controller strew_emulation absl::time
                  PkgConfig::CLI_LIBRARIES)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS dashboard/page.html dashboard/script.js)
file(READ dashboard/page.html DASHBOARD_PAGE)
file(READ dashboard/script.js DASHBOARD_SCRIPT)
configure_file(dashboard/files.h.in ${STREW_GENERATED_DIRECTORY}/cli/dashboard/files.h @ONLY)

add_executable(strew main.cc)
if(NOT STREW_SANITIZERS)
  # First in the link order, so that its malloc replaces that of libc.
  target_link_libraries(strew PRIVATE mimalloc)
  add_subdirectory(allocation)
  target_link_libraries(strew PRIVATE strew_allocation)
  target_link_libraries(strew_cli PRIVATE mimalloc)
  set_source_files_properties(allocator.cc PROPERTIES COMPILE_DEFINITIONS STREW_USES_MIMALLOC)
endif()
target_link_libraries(strew PRIVATE strew_cli)
