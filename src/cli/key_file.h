// The key files, and the HTTP API's token. No error message quotes a key or a token.
#pragma once

#include "cli/files.h"
#include "protocol/data_key_store.h"
#include "rpc/message.h"

namespace strew {

// Does nothing if the file exists.
Result<> create_key_file(const Path& path);
// Both refuse a file to which users outside its owner and group have access.
Result<std::string> read_private_file(const Path& path);
// Returns at least one key, the active one first.
Result<std::vector<Secret>> read_key_file(const Path& path);
// Opens the file of the data keys, and adds the wrapping keys of cluster_keys.
Result<std::shared_ptr<DataKeyStore>> open_data_key_file(const Path& path, const std::vector<Secret>& cluster_keys);

std::string encode_secret(const Secret& secret);

// The token does not reveal the key.
std::string derive_api_token(const ClusterKey& key);
// It allows only GET requests, and does not reveal the other token.
std::string derive_read_only_api_token(const ClusterKey& key);

}  // namespace strew
