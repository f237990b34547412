strew_add_test(coding_fault strew_simulation_harness)
# The test intercepts every call of strew::multiply_matrix.
set(kernel_symbol _ZN5strew15multiply_matrixEPKhSt4spanIPhLm18446744073709551615EES4_m)
target_compile_definitions(coding_fault_test PRIVATE KERNEL_SYMBOL="${kernel_symbol}")
target_link_options(coding_fault_test PRIVATE -Wl,--wrap=${kernel_symbol})
