"""strew_load must be able to fail. qemu-nbd serves a file that the tests damage."""

import contextlib
import zlib

import pytest

from bench.load_generator import LoadGenerator
from bench.local_cluster import BLOCK_BYTES, MIB, CommandError, wait_until
from support import run_in_background

IMAGE_BYTES = 4 * MIB
DAMAGED_OFFSET = 5 * BLOCK_BYTES


@pytest.fixture
def image_path(data_directory):
    path = data_directory / "image"
    path.write_bytes(bytes(IMAGE_BYTES))
    return path


@pytest.fixture
def load(image_path):
    return LoadGenerator([f"nbd+unix:///?socket={image_path}.socket"], image_path.parent / "load")


@contextlib.contextmanager
def serve_image(image_path):
    socket_path = image_path.with_suffix(".socket")
    socket_path.unlink(missing_ok=True)
    with run_in_background("qemu-nbd", "--format=raw", "--persistent", "--socket", socket_path, image_path):
        wait_until(socket_path.exists, "qemu-nbd listens")
        yield


@pytest.mark.parametrize("damage", ["stale", "lost", "torn", "foreign"])
def test_later_run_reports_damaged_block(image_path, load, damage):
    with serve_image(image_path):
        load.fill_volumes("--reconnect")
        old_block = image_path.read_bytes()[DAMAGED_OFFSET:][:BLOCK_BYTES]
        load.fill_volumes()
        assert load.verify_volumes()["total"]["reads"]["bytes"] == IMAGE_BYTES
        with image_path.open("r+b") as image:
            first_block = image.read(BLOCK_BYTES)
            image.seek(DAMAGED_OFFSET)
            image.write({"stale": old_block, "lost": bytes(BLOCK_BYTES), "torn": old_block[:512],
                         "foreign": first_block}[damage])
        with pytest.raises(CommandError, match=f"(?s)exit status 1.*block_index=5: {damage} block"):
            load.verify_volumes()


def test_written_data_is_incompressible(image_path, load):
    with serve_image(image_path):
        load.fill_volumes("--reconnect")
    assert len(zlib.compress(image_path.read_bytes())) > 0.99 * IMAGE_BYTES


def test_server_crash_counts_as_errors_and_not_as_wrong_data(image_path, load):
    # Depth 1, because qemu-nbd does not make concurrent requests for one block atomic.
    with load.start("--depth", 1, "--reconnect", allow_errors=True) as run:
        with serve_image(image_path):
            run.wait_for_increase("write_count")
        with serve_image(image_path):
            run.wait_for_increase("write_count")
            report = run.stop()
            load.verify_volumes()
    assert report["error_count"] > 0


def test_open_loop_charges_queueing_delay_to_requests(image_path, load):
    with serve_image(image_path):
        report = load.run("--rate", 10_000_000, "--passes", 2, "--depth", 1, "--write-percent", 100, "--reconnect")
    # All requests are scheduled almost at once and run one at a time, so on average one waits for half of the others.
    writes = report["total"]["writes"]
    assert writes["count"] == 2 * IMAGE_BYTES // BLOCK_BYTES
    assert writes["mean_us"] > writes["count"] / 2
