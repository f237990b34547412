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
Result<KeySet> read_key_file(const Path& path);
// An existing file keeps its owner and its mode.
Result<> write_key_file(const Path& path, const KeySet& keys);
Secret generate_key();
// Opens the file of the data keys, and adds the wrapping keys of keys.
Result<std::shared_ptr<DataKeyStore>> open_data_key_file(const Path& path, const KeySet& keys);

std::string encode_secret(const Secret& secret);

// The token does not reveal the key.
std::string derive_api_token(const Secret& cluster_key);
// It allows only GET requests, and does not reveal the other token.
std::string derive_read_only_api_token(const Secret& cluster_key);

}  // namespace strew
