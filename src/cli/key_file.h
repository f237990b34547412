// The cluster key on disk, as 64 hexadecimal digits, and the HTTP API's token. No error message quotes either.
#pragma once

#include "cli/files.h"
#include "rpc/message.h"

namespace strew {

// Does nothing if the file exists.
Result<> create_key_file(const Path& path);
// Both refuse a file to which users outside its owner and group have access.
Result<std::string> read_private_file(const Path& path);
Result<Secret> read_key_file(const Path& path);

std::string encode_secret(const Secret& secret);

// The token does not reveal the key.
std::string derive_api_token(const ClusterKey& key);
// It allows only GET requests, and does not reveal the other token.
std::string derive_read_only_api_token(const ClusterKey& key);

}  // namespace strew
