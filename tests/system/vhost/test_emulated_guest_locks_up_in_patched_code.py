"""The emulator of the guest tests runs kernel code correctly while another CPU patches it."""

import pytest

from guest_steps import boot_guest

TOGGLE_COUNT = 500


@pytest.mark.long
def test_guest_survives_toggles_of_a_static_key(start_guest):
    guest = boot_guest(start_guest, None, "-smp", 2)
    guest.run_shell("taskset 2 sh -c 'dd if=/dev/zero bs=64k | dd of=/dev/null bs=64k' & taskset -p 1 $$")
    setting_path = "/proc/sys/kernel/sched_schedstats"
    assert guest.run_shell(f"for i in $(seq {TOGGLE_COUNT}); do echo 0 >{setting_path}; echo 1 >{setting_path}; done; "
                           f"cat {setting_path}") == "1"
