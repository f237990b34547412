# The model of journal/design/rebuild-speed.md. From the repository root:
#   cmake -S experiments/rebuild -B build-rebuild -G Ninja -DCMAKE_BUILD_TYPE=Release \
#         -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 && ninja -C build-rebuild
cmake_minimum_required(VERSION 3.25)
project(rebuild_experiments LANGUAGES C CXX)
set(CMAKE_CXX_STANDARD 23)
set(root ${PROJECT_SOURCE_DIR}/../..)
add_subdirectory(${root} strew EXCLUDE_FROM_ALL)

add_executable(model_rebuild model_rebuild.cc)
target_link_libraries(model_rebuild strew_node strew_gateway strew_controller strew_emulation strew_simulator mimalloc)
add_executable(model_links model_links.cc)
target_link_libraries(model_links strew_protocol strew_emulation strew_simulator mimalloc)
