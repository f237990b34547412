# The load generator judges the product, so it shares no code with it.
pkg_check_modules(libnbd REQUIRED IMPORTED_TARGET libnbd)

file(GLOB sources CONFIGURE_DEPENDS *.cc)
list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
add_library(strew_load_library STATIC ${sources})
target_include_directories(strew_load_library PUBLIC ${PROJECT_SOURCE_DIR}/bench)
target_link_libraries(strew_load_library PUBLIC PkgConfig::libnbd absl::flat_hash_map absl::inlined_vector fmt::fmt
                                                absl::strings nlohmann_json::nlohmann_json OpenSSL::SSL)

add_executable(strew_load main.cc)
target_link_libraries(strew_load PRIVATE strew_load_library)
