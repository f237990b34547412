strew_add_library(node strew_journal)
