strew_add_library(rpc strew_tls protobuf::libprotobuf)
