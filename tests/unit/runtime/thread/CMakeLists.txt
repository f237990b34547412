strew_add_test(thread strew_linux)
