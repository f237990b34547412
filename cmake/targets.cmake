# Defines the static library strew_<name> from the .cc files below the current directory, except those of
# subdirectories that have their own build file. Other arguments are dependencies.
function(strew_add_library name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)
  list(REMOVE_ITEM sources main.cc)
  file(GLOB build_files RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} */CMakeLists.txt)
  foreach(build_file ${build_files})
    cmake_path(GET build_file PARENT_PATH directory)
    list(FILTER sources EXCLUDE REGEX "^${directory}/")
  endforeach()
  add_library(strew_${name} STATIC ${sources})
  target_include_directories(strew_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(strew_${name} PUBLIC ${ARGN})
endfunction()

# Defines the test program <name>_test from the .cc files of the current directory. Other arguments are dependencies.
function(strew_add_test name)
  file(GLOB sources CONFIGURE_DEPENDS *.cc)
  add_executable(${name}_test ${sources})
  target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${name}_test PRIVATE GTest::gmock GTest::gtest_main ${ARGN})
  # `make test` runs the tests that can wait on the real clock without other load.
  set(label simulated_time)
  if(ARGN MATCHES "strew_(linux|cli|vhost)" OR name STREQUAL "emulation")
    set(label real_time)
  endif()
  gtest_discover_tests(${name}_test DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${label})
endfunction()

# Generates code for .proto files below the current directory into the library strew_<name>_messages.
function(strew_add_messages name)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src *.proto)
  list(TRANSFORM schemas PREPEND ${PROJECT_SOURCE_DIR}/src/ OUTPUT_VARIABLE inputs)
  list(TRANSFORM schemas PREPEND ${output_directory}/ OUTPUT_VARIABLE outputs)
  list(TRANSFORM outputs REPLACE "\\.proto$" ".pb.cc" OUTPUT_VARIABLE sources)
  list(TRANSFORM outputs REPLACE "\\.proto$" ".pb.h" OUTPUT_VARIABLE headers)
  add_custom_command(OUTPUT ${sources} ${headers} DEPENDS ${inputs}
                     COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${output_directory} ${inputs})
  add_library(strew_${name}_messages STATIC ${sources})
  target_include_directories(strew_${name}_messages SYSTEM PUBLIC ${output_directory})
  target_link_libraries(strew_${name}_messages PUBLIC protobuf::libprotobuf ${ARGN})
endfunction()
