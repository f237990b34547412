set(version_header ${STREW_GENERATED_DIRECTORY}/cli/build_info/build_version.h)
set(write_version ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR} -DVERSION=${PROJECT_VERSION}
                  -DOUTPUT=${version_header} -P ${PROJECT_SOURCE_DIR}/cmake/write_build_version.cmake)
# clang-tidy needs the header without a build.
execute_process(COMMAND ${write_version} COMMAND_ERROR_IS_FATAL ANY)
add_custom_target(strew_build_version COMMAND ${write_version} BYPRODUCTS ${version_header})

# strew_next_release differs only in supporting one more cluster version. Tests upgrade to it, and it is not installed.
foreach(program strew strew_next_release)
  add_executable(${program} build_info.cc)
  add_dependencies(${program} strew_build_version)
  target_link_libraries(${program} PRIVATE strew_main ${allocation_libraries} strew_cli)
endforeach()
target_compile_definitions(strew_next_release PRIVATE STREW_IS_NEXT_RELEASE)
