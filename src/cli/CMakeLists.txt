pkg_check_modules(CLI_LIBRARIES REQUIRED IMPORTED_TARGET cpp-httplib libisal libnbd libsystemd libzstd prometheus-cpp-core tomlplusplus)
strew_add_library(cli strew_node strew_vhost strew_controller strew_emulation absl::time
                  PkgConfig::CLI_LIBRARIES)

set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS dashboard/page.html dashboard/script.js)
file(READ dashboard/page.html DASHBOARD_PAGE)
file(READ dashboard/script.js DASHBOARD_SCRIPT)
configure_file(dashboard/files.h.in ${STREW_GENERATED_DIRECTORY}/cli/dashboard/files.h @ONLY)

if(NOT STREW_SANITIZERS)
  add_subdirectory(allocation)
  target_link_libraries(strew_cli PRIVATE mimalloc)
  set_source_files_properties(allocator.cc PROPERTIES COMPILE_DEFINITIONS STREW_USES_MIMALLOC)
  # mimalloc is first in the link order, so that its malloc replaces that of libc.
  set(allocation_libraries mimalloc strew_allocation)
endif()
add_library(strew_main OBJECT main.cc)
target_link_libraries(strew_main PRIVATE ${allocation_libraries} strew_cli)
add_subdirectory(build_info)
