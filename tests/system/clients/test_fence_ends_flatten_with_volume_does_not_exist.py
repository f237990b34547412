"""`volume flatten` continues through a fence of its volume."""

from flatten_steps import assert_flatten_succeeds, start_slow_flatten


def test_flatten_continues_after_a_fence(cluster):
    with start_slow_flatten(cluster) as flatten:
        cluster.run_command("volume", "fence", "vm")
        assert_flatten_succeeds(cluster, flatten)
