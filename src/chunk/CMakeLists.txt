strew_add_library(chunk strew_protocol gcrypt)
