"""The cluster that the benchmarks emulate and project to, and the space that its code takes."""

REFERENCE_MACHINE_COUNT = 200
REFERENCE_DISK_BYTES = 8_000_000_000_000
REFERENCE_DISK_BYTES_PER_SECOND = 250_000_000
REFERENCE_LINK_BYTES_PER_SECOND = 1_250_000_000
DATA_FRAGMENT_COUNT = 8
STORAGE_OVERHEAD = 1.5
USABLE_FRACTION = 0.95 / STORAGE_OVERHEAD  # Of the raw capacity, after the reserves.
