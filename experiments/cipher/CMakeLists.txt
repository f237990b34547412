# The measurements of journal/design/cipher.md. From the repository root:
#   cmake -S experiments/cipher -B build-cipher -G Ninja -DCMAKE_BUILD_TYPE=Release \
#         -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 && ninja -C build-cipher
cmake_minimum_required(VERSION 3.25)
project(cipher_experiments LANGUAGES C CXX)
set(CMAKE_CXX_STANDARD 23)
set(root ${PROJECT_SOURCE_DIR}/../..)
add_subdirectory(${root} strew EXCLUDE_FROM_ALL)
include_directories(${root})

add_executable(compare_ciphers compare_ciphers.cc gcm_provider.cc)
target_link_libraries(compare_ciphers mimalloc strew_allocation strew_linux)
