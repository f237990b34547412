"""The allow-lists of gateway keys name exactly the RPC methods that a gateway's code calls and serves."""

import re
from pathlib import Path

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2] / "src"
GATEWAY_DIRECTORIES = ("gateway", "volume", "journal", "chunk", "protocol")
# Definitions and tables of methods, and the code of `strew verify`.
IGNORED_FILES = re.compile(r"protocol/(\w+_methods\.\w+|request_policy\.cc)|chunk/read/verifier\.cc")
# Only --nbd-tls and --nvme-listen call it, and they need the cluster key.
CALLS_WITH_CLUSTER_KEY = {"kCheckCredentials"}
HANDLER = re.compile(r"add_handler\(\s*(k\w+)")


def read_code(path):
    return re.sub(r"//.*", "", path.read_text())


def list_methods():
    return {name for path in SOURCE_DIRECTORY.rglob("*.h")
            for name in re.findall(r"constexpr Method<[^;]*>\s+(k\w+)\s*\{", read_code(path))}


def read_gateway_code():
    return "\n".join(read_code(path) for directory in GATEWAY_DIRECTORIES
                     for path in (SOURCE_DIRECTORY / directory).rglob("*")
                     if path.suffix in (".h", ".cc")
                     and not IGNORED_FILES.fullmatch(str(path.relative_to(SOURCE_DIRECTORY))))


def read_allow_list(function_name):
    source = read_code(SOURCE_DIRECTORY / "protocol" / "key_methods.cc")
    body = re.search(rf"^bool {function_name}\(.*?^}}", source, re.DOTALL | re.MULTILINE)[0]
    return set(re.findall(r"case (k\w+)\.number", body))


def test_gateway_key_may_call_exactly_the_methods_that_a_gateway_calls():
    called_methods = list_methods() & set(re.findall(r"\bk\w+", HANDLER.sub("", read_gateway_code())))
    assert "kWriteFragment" in called_methods
    assert read_allow_list("may_gateway_call") == called_methods - CALLS_WITH_CLUSTER_KEY


def test_gateway_key_may_serve_exactly_the_methods_for_which_a_gateway_has_handlers():
    served_methods = set(HANDLER.findall(read_gateway_code()))
    assert "kForward" in served_methods
    assert read_allow_list("may_gateway_serve") == served_methods
