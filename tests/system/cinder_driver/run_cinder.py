"""Runs Cinder's API, scheduler and volume service in one process, because its fake transport needs that.

Usage: run_cinder.py CONFIG_FILE. It prints the API's port.
"""

import eventlet

eventlet.monkey_patch()


def run_services():
    import sys

    from cinder import objects
    objects.register_all()
    from cinder import coordination, rpc, service
    from cinder.cmd import volume  # noqa: F401  It registers the options of a backend.
    from cinder.common import config
    from cinder.db import migration
    from oslo_config import cfg
    from oslo_log import log

    cfg.CONF(["--config-file", sys.argv[1]], project="cinder")
    config.set_middleware_defaults()
    log.setup(cfg.CONF, "cinder")
    migration.db_sync()
    rpc.init(cfg.CONF)
    coordination.COORDINATOR.start()
    api = service.WSGIService("osapi_volume")
    api.start()
    service.Service.create(host="test@strew", service_name="strew", binary="cinder-volume", coordination=True).start()
    service.Service.create(binary="cinder-scheduler").start()
    print(api.port, flush=True)
    eventlet.event.Event().wait()


run_services()
