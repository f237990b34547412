"""Marks the test of an open defect as expected to fail, without hiding a failure of its set-up.

    @mark_known_defect("a takeover undoes an acknowledged overwrite")
    def test_...(cluster):
        ...
        assert_promise(data == expected, "the read returned ...")

The fix removes the mark and its import, and the test stays.
"""

import pytest


class PromiseViolation(AssertionError):
    """The product broke the promise that the test is about. Set-up steps never raise it."""


def assert_promise(condition, message):
    __tracebackhide__ = True
    if not condition:
        raise PromiseViolation(message)


def mark_known_defect(description, *, depends_on_timing=False):
    """Only PromiseViolation counts as the expected failure. A pass fails the test, unless `depends_on_timing`."""
    return pytest.mark.xfail(reason=description, raises=PromiseViolation, strict=not depends_on_timing)
