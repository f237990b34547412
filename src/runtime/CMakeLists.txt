strew_add_library(runtime spdlog::spdlog Boost::headers absl::btree absl::flat_hash_map absl::flat_hash_set
                  absl::inlined_vector)
add_subdirectory(tls)
add_subdirectory(simulator)
add_subdirectory(linux)
add_subdirectory(emulation)
