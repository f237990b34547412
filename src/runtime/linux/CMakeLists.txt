strew_add_library(linux strew_tls uring CURL::libcurl nlohmann_json::nlohmann_json absl::strings)
