"""The page and the alerts agree with what the clients experienced."""

from tests.system.acceptance.record import WRITE_COMMANDS
from tests.system.acceptance.status_rules import RECOVERY_REPORT_SECONDS, WAIT_REPORT_SECONDS, is_outage_disproved

# The page marks older data as old. A scrape and an evaluation take as long.
DISPLAY_SECONDS = 3.5
LONG_WAIT_SECONDS = 10
FAILURE_WINDOW_SECONDS = 300
FAILURE_ALERT_SECONDS = 10
FAILURE_ALERTS = {"ENOSPC": "StrewWritesRefused", "EIO": "StrewClientErrors"}


def list_events(record, event_type, start, end):
    if start >= end:
        return []
    return [event for event in record.events[event_type] if start <= event.start and event.end <= end]


def is_firing(sample, name, gateway):
    return any(alert["alertname"] == name and alert.get("gateway") == gateway for alert in sample.alerts)


def can_gateways_report(record, start, end):
    return not record.find_faults(start - RECOVERY_REPORT_SECONDS, end, "gateway", "controller", "etcd")


def check_page_health(record, report):
    for request in record.requests:
        for page in list_events(record, "page", request.start + WAIT_REPORT_SECONDS + DISPLAY_SECONDS, request.end):
            if page.health == "ok" and f"gateway {request.gateway} " not in page.problems:
                report.add_violation("the page hides a waiting request", f"at {page.start}: {request}")


def check_reported_failures(record, report):
    """Each error reply fires its gateway's alert, and shows on the page."""
    for request in record.requests:
        if request.result not in FAILURE_ALERTS:
            continue
        end = request.end + FAILURE_ALERT_SECONDS
        has_alert = any(is_firing(sample, FAILURE_ALERTS[request.result], request.gateway)
                        for sample in list_events(record, "alerts", request.end, end))
        is_on_page = any("failed" in (page.writes if request.command in WRITE_COMMANDS else page.reads)
                         for page in list_events(record, "page", request.end, end))
        if has_alert and is_on_page:
            report.figures["failures shown by the page and an alert"] += 1
        elif can_gateways_report(record, request.end, end):
            report.add_violation("the page hides a failed request" if has_alert else "no alert for a failed request",
                                 request)


def check_wait_alerts(record, report):
    for request in record.requests:
        start = request.start + LONG_WAIT_SECONDS + WAIT_REPORT_SECONDS
        for sample in list_events(record, "alerts", start, request.end) if request.command != "connect" else ():
            if can_gateways_report(record, request.start, sample.end) and not is_firing(
                    sample, "StrewClientsWaiting", request.gateway):
                report.add_violation("no alert for a waiting request", f"at {sample.start}: {request}")


def check_false_alarms(record, report):
    affected = [request for request in record.requests if request.result != "ok" or request.end - request.start > 1]

    def has_cause(alert, sample):
        requests = [request for request in affected if request.gateway == alert.get("gateway")
                    and request.start < sample.end]
        if alert["alertname"] == "StrewClientsWaiting":
            return any(request.end - request.start > LONG_WAIT_SECONDS
                       and request.end > sample.start - RECOVERY_REPORT_SECONDS - DISPLAY_SECONDS
                       for request in requests)
        return alert["alertname"] not in FAILURE_ALERTS.values() or any(
            request.result != "ok" and request.end > sample.start - FAILURE_WINDOW_SECONDS - FAILURE_ALERT_SECONDS
            for request in requests)

    for sample in record.events["alerts"]:
        for alert in sample.alerts:
            if not has_cause(alert, sample):
                report.add_violation("an alert reports a symptom that no client had", f"at {sample.start}: {alert}")
    for page in record.events["page"]:
        if page.health in ("read_only", "unavailable") and is_outage_disproved(
                record, page.start - DISPLAY_SECONDS, page.end):
            report.add_violation("the page reports an outage that no client had", f"at {page.start}: {page.problems}")
