"""Runs in the guest: attaches a volume as Nova does, extends it after a line of input, and detaches it."""

import json
import sys

import os_brick
from os_brick.initiator import connector
from os_brick.initiator.connectors import nvmeof
from os_brick.privileged import default
from oslo_concurrency import lockutils
from oslo_config import cfg


def read_property_without_source(name, path, read_property=nvmeof.sysfs_property):
    """Debian's os-brick 6.1.0 cannot parse the `src_addr` of Linux 6.1 and later, with any target."""
    value = read_property(name, path)
    return value and value.split(",src_addr")[0]


def main():
    nvmeof.sysfs_property = read_property_without_source
    default.set_client_mode(False)
    lockutils.set_defaults("/tmp")
    os_brick.setup(cfg.CONF)
    client = connector.InitiatorConnector.factory("NVME", root_helper="", use_multipath=True)
    with open(sys.argv[1]) as file:
        properties = json.load(file)
    device = client.connect_volume(properties)
    with open(device["path"], "r+b") as file:
        file.write(b"brick")
    print("GUEST step attached", device["path"], flush=True)
    input()
    properties["device_path"] = device["path"]
    print("GUEST step extended", client.extend_volume(properties), flush=True)
    client.disconnect_volume(properties, device)


if __name__ == "__main__":
    main()
