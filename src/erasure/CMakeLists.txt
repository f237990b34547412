strew_add_library(erasure strew_runtime isal)
# tests/simulation/coding_faults intercepts the kernels with --wrap, which sees only calls from other objects.
set_source_files_properties(clay_repair_kernel.cc matrix_kernel.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
