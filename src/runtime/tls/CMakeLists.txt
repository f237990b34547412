strew_add_library(tls strew_runtime OpenSSL::SSL IPSec_MB)
