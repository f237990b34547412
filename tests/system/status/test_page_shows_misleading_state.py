"""The controller's page, in headless Chromium, shows nothing old or unknown as current, and hides no problem."""

import contextlib
import re
import time

import pytest

from bench.fault_injection import kill_and_restart
from bench.load_generator import LoadGenerator
from bench.local_cluster import MIB, wait_until
from browser import open_page
from cluster_control import CONTROLLERS, list_nodes, poll_until, start_partition
from inspection import get_api_url
from known_defect import assert_promise


def wait_for_text(page, selector, pattern):
    wait_until(lambda: re.search(pattern, page.get_text(selector)), f"{selector} matches {pattern!r}")


@pytest.fixture
def page(cluster, data_directory):
    with open_page(f"{get_api_url(cluster)}/#token={cluster.api_token}", data_directory / "chromium") as page:
        wait_for_text(page, "#health", "^ok$")
        yield page


@contextlib.contextmanager
def run_reads(cluster, page):
    load = LoadGenerator([cluster.create_volume("vm", 16 * MIB)], cluster.directory.parent / "load")
    with load.start("--rate", 100, "--write-percent", 0, "--duration", 0) as run:
        wait_for_text(page, "#reads", "^p99")
        yield run


def test_page_shows_no_latency_from_before_an_outage_of_its_controller(cluster, page):
    with run_reads(cluster, page) as run, kill_and_restart(cluster, ["controller0"]):
        wait_for_text(page, "#health", "^unknown$")
        run.stop()
        time.sleep(7)  # The page's window is 5 s.
    wait_until(lambda: not page.get_text("#error"), "the page has current data")
    assert_promise("p99" not in (text := page.get_text("#reads")), f"the page shows {text!r} without a recent read")


def test_page_does_not_show_idle_while_the_reports_of_a_busy_gateway_are_missing(cluster, page):
    with run_reads(cluster, page):
        start_partition(cluster, ["gateway0"], CONTROLLERS)
        assert_promise(not poll_until(lambda: page.get_text("#reads") == "idle", 12), "the page shows reads as idle")


def test_page_shows_the_worst_problem_without_scrolling(cluster, page):
    cluster.kill_processes(list_nodes(5))
    wait_until(lambda: all(text in page.get_text("#problems") for text in [*list_nodes(5), "reads need 8"]),
               "the page lists the silent machines and their consequence")
    assert_promise(page.evaluate_script("""
        [...document.querySelectorAll('.problem')].find((item) => item.textContent.includes('reads need 8'))
            .getBoundingClientRect().bottom <= document.getElementById('problems').getBoundingClientRect().bottom + 1
        """), "the problem that stops reads is scrolled out of view")


def test_page_asks_for_the_token_again_after_an_overlong_one(cluster, data_directory):
    def submit_token(token):
        page.evaluate_script(f"document.getElementById('token').value = '{token}';"
                             "document.getElementById('login').requestSubmit()")

    with open_page(get_api_url(cluster), data_directory / "chromium") as page:
        wait_until(lambda: page.get_values("#login", "hidden") == [False], "the page asks for the token")
        submit_token("a" * 20000)
        wait_for_text(page, "#error", ".")
        time.sleep(2)  # The page polls once per second.
        assert_promise(poll_until(lambda: page.get_values("#login", "hidden") == [False], 10),
                       f"the page has no sign-in form, and shows {page.get_text('#error')!r}")
        submit_token(cluster.api_token)
        wait_for_text(page, "#health", "^ok$")
