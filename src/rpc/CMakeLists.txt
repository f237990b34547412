strew_add_library(rpc strew_scheduling strew_tls protobuf::libprotobuf)
