# The measurements of journal/design/placement.md. From the repository root:
#   cmake -S experiments/placement -B build-placement -G Ninja -DCMAKE_BUILD_TYPE=Release \
#         -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 && ninja -C build-placement
cmake_minimum_required(VERSION 3.25)
project(placement_experiments LANGUAGES C CXX)
set(CMAKE_CXX_STANDARD 23)
set(root ${PROJECT_SOURCE_DIR}/../..)
add_subdirectory(${root} strew EXCLUDE_FROM_ALL)
include_directories(${root})

add_executable(compare_placement compare_placement.cc)
target_link_libraries(compare_placement strew_placement)
add_executable(compare_machine_sets compare_machine_sets.cc)
target_link_libraries(compare_machine_sets strew_placement)
add_executable(measure_small_clusters measure_small_clusters.cc)
target_link_libraries(measure_small_clusters strew_placement)
add_executable(measure_controller measure_controller.cc ${root}/tests/unit/controller/repair/repair_cluster.cc)
target_link_libraries(measure_controller strew_controller strew_simulator)
