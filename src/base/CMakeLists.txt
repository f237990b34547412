strew_add_library(base spdlog::spdlog Boost::headers absl::btree absl::flat_hash_map absl::flat_hash_set
                  absl::inlined_vector)
set_source_files_properties(version.cc PROPERTIES COMPILE_DEFINITIONS STREW_VERSION="${PROJECT_VERSION}")
