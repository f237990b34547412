cmake_minimum_required(VERSION 3.25)
project(strew VERSION 0.1.0 LANGUAGES C CXX)

if(NOT CMAKE_CXX_COMPILER_ID STREQUAL "Clang" OR CMAKE_CXX_COMPILER_VERSION VERSION_LESS 19)
  message(FATAL_ERROR "Strew needs clang 19 or later (g++ 12 miscompiles coroutines). Use: cmake --preset release")
endif()

set(STREW_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined")

set(CMAKE_CXX_STANDARD 23)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -gline-tables-only -gdwarf-4 -fno-omit-frame-pointer -DNDEBUG")
# std::stable_sort of libstdc++ 12 calls a function that the same library deprecates.
add_compile_options(-Wall -Wextra -Wshadow -Werror -Wno-missing-field-initializers -Wno-deprecated-declarations)
add_link_options(-fuse-ld=lld)
if(STREW_SANITIZERS)
  add_compile_options(-fsanitize=${STREW_SANITIZERS} -fno-sanitize-recover=all)
  add_link_options(-fsanitize=${STREW_SANITIZERS})
  # Edge counters are cheap, and let the fuzzers run in this build. The fuzz preset also traces comparisons.
  add_compile_options(-fsanitize-coverage=inline-8bit-counters,pc-table)
endif()

find_package(absl REQUIRED)
find_package(Boost REQUIRED)
find_package(CURL REQUIRED)
find_package(GTest REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(PkgConfig REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)

include(cmake/targets.cmake)
enable_testing()

# A directory may depend only on those before it.
foreach(directory base runtime scheduling rpc erasure placement protocol chunk journal volume node gateway controller cli)
  add_subdirectory(src/${directory})
endforeach()
add_subdirectory(bench/catalog)
add_subdirectory(bench/index)
add_subdirectory(bench/load)
add_subdirectory(tests)
add_subdirectory(packaging)
