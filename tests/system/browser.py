"""One tab of headless Chromium, driven through the DevTools protocol on a pipe."""

import contextlib
import itertools
import json
import os
import subprocess

CHROMIUM_OPTIONS = ("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync",
                    "--disable-background-networking", "--disable-component-update", "--remote-debugging-pipe",
                    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")


class Page:
    def __init__(self, process, url):
        self._process, self._call_ids, self._session = process, itertools.count(), {}
        target = self._call_method("Target.createTarget", url="about:blank")
        self._session = self._call_method("Target.attachToTarget", flatten=True, **target)
        self._call_method("Page.navigate", url=url)

    def evaluate_script(self, expression):
        reply = self._call_method("Runtime.evaluate", expression=expression, returnByValue=True, awaitPromise=True)
        assert "exceptionDetails" not in reply, reply
        return reply["result"].get("value")

    def get_values(self, selector, property_name="textContent"):
        """Returns the property of each element that matches `selector`."""
        return self.evaluate_script(
            f"[...document.querySelectorAll({json.dumps(selector)})].map((element) => element.{property_name})")

    def get_text(self, selector):
        return "\n".join(self.get_values(selector))

    def _call_method(self, method, **parameters):
        request = {"id": next(self._call_ids), "method": method, "params": parameters, **self._session}
        self._process.stdin.write(json.dumps(request).encode() + b"\0")
        self._process.stdin.flush()
        while True:
            message = json.loads(b"".join(iter(lambda: self._process.stdout.read(1).strip(b"\0"), b"")))
            if message.get("id") == request["id"]:
                assert "error" not in message, message
                return message["result"]


@contextlib.contextmanager
def open_page(url, profile_directory):
    """Chromium reads commands from descriptor 3, writes replies to descriptor 4, and exits when they close."""
    command = ["sh", "-c", 'exec chromium "$@" 3<&0 4>&1 </dev/null >&2', "sh", *CHROMIUM_OPTIONS,
               f"--user-data-dir={profile_directory}", *(["--no-sandbox"] if os.geteuid() == 0 else [])]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        yield Page(process, url)
