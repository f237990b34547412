# The in-process measurements of journal/design/codes.md. From the repository root:
#   cmake -S experiments/codes -B build-codes -G Ninja -DCMAKE_BUILD_TYPE=Release \
#         -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 && ninja -C build-codes
cmake_minimum_required(VERSION 3.25)
project(code_experiments LANGUAGES C CXX)
set(CMAKE_CXX_STANDARD 23)
set(root ${PROJECT_SOURCE_DIR}/../..)
add_subdirectory(${root} strew EXCLUDE_FROM_ALL)
include_directories(${root})

add_executable(compare_codes compare_codes.cc piggyback_codec.cc)
target_link_libraries(compare_codes strew_chunk mimalloc)
