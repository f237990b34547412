include(GoogleTest)

add_subdirectory(fuzz)
add_subdirectory(simulation)
file(GLOB_RECURSE build_files CONFIGURE_DEPENDS unit/CMakeLists.txt)
foreach(build_file ${build_files})
  cmake_path(GET build_file PARENT_PATH directory)
  add_subdirectory(${directory})
endforeach()
