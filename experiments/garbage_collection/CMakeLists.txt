# The policy comparison of journal/design/garbage-collection.md. From the repository root:
#   cmake -S experiments/garbage_collection -B build-gc -G Ninja -DCMAKE_BUILD_TYPE=Release \
#         -DCMAKE_CXX_COMPILER=clang++-19 && ninja -C build-gc && build-gc/compare_policies
cmake_minimum_required(VERSION 3.25)
project(garbage_collection_experiments LANGUAGES CXX)
set(CMAKE_CXX_STANDARD 23)
set(bench ${PROJECT_SOURCE_DIR}/../../bench)

foreach(name compare_layouts compare_overwrites compare_policies)
  add_executable(${name} ${name}.cc ${bench}/load/workload.cc)
  target_include_directories(${name} PRIVATE ${bench})
endforeach()
