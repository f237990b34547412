strew_add_test(base strew_base)
