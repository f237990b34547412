strew_add_test(coding_fault strew_simulation_harness)
# The test intercepts every call of strew::multiply_matrix and strew::repair_clay_layers.
set(kernel_symbol _ZN5strew15multiply_matrixEPKhSt4spanIPhLm18446744073709551615EES4_m)
set(repair_symbol _ZN5strew18repair_clay_layersENS_15VectorExtensionERKNS_17ClayRepairFactorsESt4spanIKNS_15ClayRepairLayerELm18446744073709551615EEm)
target_compile_definitions(coding_fault_test PRIVATE KERNEL_SYMBOL="${kernel_symbol}" REPAIR_SYMBOL="${repair_symbol}")
target_link_options(coding_fault_test PRIVATE -Wl,--wrap=${kernel_symbol},--wrap=${repair_symbol})
