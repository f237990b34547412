strew_add_test(linux strew_linux)
