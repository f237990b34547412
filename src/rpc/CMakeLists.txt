strew_add_library(rpc strew_erasure strew_scheduling strew_tls protobuf::libprotobuf)
