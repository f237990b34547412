"""A client of the controllers' HTTP API that outlasts a change of leader."""

import time
from collections.abc import Sequence
from http import HTTPStatus
from typing import Any

import requests

JsonObject = dict[str, Any]

CONNECT_TIMEOUT_SECONDS = 3
# A controller answers within 27 s, also if the request waits for a takeover.
RESPONSE_TIMEOUT_SECONDS = 30
RETRY_DELAY_SECONDS = 0.5


class ApiError(Exception):
    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.status = status


class ApiClient:
    """Repeats a request whose outcome is unknown, so the caller must accept the reply to a repetition.

    It closes each connection before the next attempt. No earlier attempt can then take effect after a later request.
    """

    def __init__(self, urls: Sequence[str], token: str, ca_file: str | None, timeout_seconds: float) -> None:
        self._urls = [url.rstrip("/") for url in urls]
        self._token = token
        self._ca_file = ca_file
        self._timeout_seconds = timeout_seconds
        self._url_index = 0

    def send_request(self, method: str, path: str, body: JsonObject | None = None) -> Any:
        deadline = time.monotonic() + self._timeout_seconds
        errors: dict[str, str] = {}
        url_index = self._url_index
        while len(errors) < len(self._urls) or time.monotonic() < deadline:
            url = self._urls[url_index]
            try:
                reply = self._send_attempt(method, url + path, body)
                self._url_index = url_index
                return reply
            except ApiError as error:
                if error.status != HTTPStatus.SERVICE_UNAVAILABLE:
                    raise
                errors[url] = str(error)
            except requests.RequestException as error:
                errors[url] = f"{url}: {error}"
            url_index = (url_index + 1) % len(self._urls)
            time.sleep(RETRY_DELAY_SECONDS)
        raise ApiError(HTTPStatus.SERVICE_UNAVAILABLE, f"{method} {path} did not succeed within "
                       f"{self._timeout_seconds} s: {'; '.join(errors.values())}")

    def _send_attempt(self, method: str, url: str, body: JsonObject | None) -> Any:
        with requests.Session() as session:
            session.trust_env = False  # A proxy of the environment must not get the token.
            response = session.request(
                method, url, json=body, headers={"Authorization": f"Bearer {self._token}", "From": "cinder"},
                verify=self._ca_file or True, timeout=(CONNECT_TIMEOUT_SECONDS, RESPONSE_TIMEOUT_SECONDS),
                allow_redirects=False)
        if response.status_code == HTTPStatus.OK:
            return response.json()
        try:
            message = response.json()["error"]
        except (ValueError, KeyError, TypeError):
            message = response.reason
        raise ApiError(response.status_code, f"{method} {url} returned {response.status_code}: {message}")
