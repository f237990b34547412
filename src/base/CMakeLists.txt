strew_add_library(base spdlog::spdlog Boost::headers absl::btree absl::flat_hash_map absl::flat_hash_set
                  absl::inlined_vector)
