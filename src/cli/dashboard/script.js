// Polls the API and draws the page. Text from the cluster is only ever assigned to textContent or title.
"use strict";

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 15000;
// Data is marked as old at this age, also while a request is still in progress.
const MAX_DATA_AGE_MS = 3000;
const AGE_CHECK_INTERVAL_MS = 250;
// A request that has waited this long is shown instead of the latency of the successful ones.
const MIN_SHOWN_WAIT_SECONDS = 1;
// Rates and percentiles cover this many polls.
const WINDOW_SAMPLE_COUNT = 5;
const LARGE_DISK_COUNT = 400;
const MAX_TOKEN_LENGTH = 1024;
const MAX_MATCH_COUNT = 50;
// What to do about a reply with each status.
const ADVICE_BY_STATUS = {
  401: "The token is wrong or revoked. Enter another one.",
  403: "The token is limited to a tenant. Enter one for the whole cluster.",
  503: "No controller leads. Run strew status for the cause.",
};
const UNREACHABLE_ADVICE = "This controller does not answer. Open the page at another one.";

const samples = [];
const cellsByDiskId = new Map();
const groupsByMachineName = new Map();
let drawnLayout = "";
let pollError = null;
let selectedVolumeName = "";

const getElement = (id) => document.getElementById(id);

function setText(id, text) {
  getElement(id).textContent = text;
}

function createElement(tag, className, text = "") {
  return Object.assign(document.createElement(tag), {className, textContent: text});
}

function formatBytes(byteCount) {
  const units = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${units[exponent]}`;
}

async function fetchResource(name) {
  const response = await fetch(`/v1/${name}`, {
    headers: {Authorization: `Bearer ${sessionStorage.getItem("token")}`},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.ok) return response.json();
  if ([401, 403].includes(response.status)) sessionStorage.removeItem("token");
  const body = await response.json().catch(() => ({}));
  throw Object.assign(new Error(body.error), {status: response.status});
}

function formatAdvice(error) {
  if (!error?.status) return UNREACHABLE_ADVICE;
  return ADVICE_BY_STATUS[error.status] ?? `The controller answers with status ${error.status}. See its log.`;
}

// Sums the growth of the gateways' counters. A gateway that has restarted within the window is left out,
// like one without a report.
function sumClientRequests(first, last, operation) {
  const earlierTotals = new Map(first.gateways.map((gateway) => [gateway.name, gateway[operation]]));
  const sum = {requestCount: 0, byteCount: 0, buckets: new Map(), isComplete: first !== last};
  for (const gateway of last.gateways) {
    const [before, after] = [earlierTotals.get(gateway.name), gateway[operation]];
    if (!after) continue;  // Status counts it as unreported, unless it is a thread that no longer exists.
    if (!before || after.request_count < before.request_count) {
      sum.isComplete = false;
      continue;
    }
    sum.requestCount += after.request_count - before.request_count;
    sum.byteCount += after.total_bytes - before.total_bytes;
    after.latency_buckets.forEach((bucket, index) => {
      const increase = bucket.request_count - (before.latency_buckets[index]?.request_count ?? 0);
      sum.buckets.set(bucket.max_seconds, (sum.buckets.get(bucket.max_seconds) ?? 0) + increase);
    });
  }
  return sum;
}

function formatPercentile(sum, fraction) {
  const bucket = [...sum.buckets].find(([, count]) => count >= fraction * sum.requestCount);
  return bucket ? `\u2264 ${+(bucket[0] * 1000).toFixed(2)} ms` : `> ${Math.max(...sum.buckets.keys())} s`;
}

// Describes failed or waiting requests, or returns an empty string.
function formatSymptom(reports) {
  const failureCount = reports.reduce((sum, report) => sum + report.recent_failure_count, 0);
  const waitSeconds = Math.max(0, ...reports.map((report) => report.longest_wait_seconds));
  if (failureCount) return `${failureCount} failed`;
  return waitSeconds >= MIN_SHOWN_WAIT_SECONDS ? `waiting for ${Math.floor(waitSeconds)} s` : "";
}

function formatSeconds(seconds) {
  return seconds < 1 ? `${(1000 * seconds).toFixed(2)} ms` : `${seconds.toFixed(1)} s`;
}

function formatThrottling(volume) {
  if (!volume.throttled_ratio) return "";
  return `at its limit ${Math.round(100 * volume.throttled_ratio)}%, waits ${formatSeconds(volume.mean_throttle_wait_seconds)}`;
}

// Each row has texts and a className. With isLink, its first text is a volume's name. The elements are reused, so that
// a poll loses neither a click nor a selection.
function drawTable(id, rows) {
  const table = getElement(id);
  while (table.rows.length > rows.length) table.deleteRow(-1);
  rows.forEach(({texts, className = "", isLink = false}, rowIndex) => {
    const row = table.rows[rowIndex] ?? table.insertRow();
    row.className = className;
    while (row.cells.length > texts.length) row.deleteCell(-1);
    texts.forEach((text, index) => {
      const cell = row.cells[index] ?? row.insertCell();
      if (cell.textContent === text) return;
      cell.replaceChildren(isLink && index === 0 ? Object.assign(createElement("a", "volume", text), {href: "#"}) : text);
    });
  });
}

function drawVolumes(topVolumes) {
  for (const id of ["busiest", "slowest"]) {
    drawTable(id, topVolumes[id].map((volume) => {
      const [symptom, throttling] = [formatSymptom([volume]), formatThrottling(volume)];
      return {isLink: true, className: symptom ? "failing" : throttling ? "partial" : "", texts: [
        volume.name, `${Math.round(volume.requests_per_second)} IOPS`, `${formatBytes(volume.bytes_per_second)}/s`,
        symptom || throttling || `mean ${formatSeconds(volume.mean_latency_seconds)}`]};
    }));
  }
  for (const note of document.querySelectorAll(".ranking-note")) {
    note.textContent = topVolumes.is_partial ? " (partial)" : "";
  }
  const rows = topVolumes.unreported.map(
      (volume) => ({isLink: true, texts: [volume.name, `no report from ${volume.gateways.join(", ")}`]}));
  const omittedCount = topVolumes.unreported_count - rows.length;
  if (omittedCount) rows.push({texts: [`and ${omittedCount} more`]});
  drawTable("unreported", rows);
  getElement("unreported-section").hidden = rows.length === 0;
}

async function refreshMatches() {
  const getSearch = () => getElement("search").value.trim();
  const search = getSearch();
  const volumes = await fetchResource(`volumes?${new URLSearchParams({search, limit: MAX_MATCH_COUNT + 1})}`);
  if (search !== getSearch()) return;  // Replies can overtake each other.
  drawTable("matches", volumes.slice(0, MAX_MATCH_COUNT).map(
      (volume) => ({isLink: true, texts: [volume.name, formatBytes(volume.size_bytes), volume.tenant]})));
  const hasMore = volumes.length > MAX_MATCH_COUNT;
  setText("matches-note", hasMore ? `These are the first ${MAX_MATCH_COUNT}.` : volumes.length ? "" : "No volume matches.");
}

function formatRates(volume, operation) {
  const rates = volume[operation];
  if (!volume.is_io_current) return "unknown";
  return formatSymptom([rates]) || (!rates.requests_per_second ? "idle" : `${Math.round(rates.requests_per_second)} IOPS, ` +
      `${formatBytes(rates.bytes_per_second)}/s, mean ${formatSeconds(rates.mean_latency_seconds)}`);
}

function listDetails(volume) {
  const limits = [volume.iops_limit && `${volume.iops_limit} IOPS`,
                  volume.bandwidth_limit_bytes && `${formatBytes(volume.bandwidth_limit_bytes)}/s`, formatThrottling(volume)];
  const connections = volume.connection_count && `${volume.connection_count} on ${volume.client_gateways.join(", ")}`;
  return [
    ["Size", `${formatBytes(volume.size_bytes)}, ${formatBytes(volume.live_bytes)} written` +
        (volume.is_usage_current ? "" : " (outdated)")],
    ["Tenant", volume.tenant],
    ["Gateway", volume.gateway],
    ["Connections", connections],
    ["Clients", volume.clients.join("; ")],
    ["Reads", formatRates(volume, "reads")],
    ["Writes", formatRates(volume, "writes")],
    ["Limits", limits.filter(Boolean).join(", ")],
    ["Clone of", volume.parent_volume && `${volume.parent_volume}@${volume.parent_snapshot}`],
    ["Snapshots", volume.snapshot_count && `${volume.snapshot_count}, which alone hold ${formatBytes(volume.snapshot_bytes)}`],
  ].map(([label, text]) => ({texts: [label, text || "none"]}));
}

async function refreshDetails() {
  const name = selectedVolumeName;
  if (!name) return;
  const requests = ["volumes", "snapshots"].map((collection) => fetchResource(`${collection}/${encodeURIComponent(name)}`));
  const [volume, snapshots] = await Promise.all(requests).catch((error) => {
    if (error.status !== 404) throw error;
    return [null, []];
  });
  if (name !== selectedVolumeName) return;
  setText("volume-name", volume ? name : `${name} no longer exists`);
  drawTable("details", volume ? listDetails(volume) : []);
  drawTable("snapshots", snapshots.reverse().map((snapshot) => ({texts: [
    snapshot.name, new Date(1000 * snapshot.created_unix_seconds).toLocaleString(), formatBytes(snapshot.live_bytes)]})));
  getElement("volume-section").hidden = false;
}

function drawClients(first, last, seconds, unreportedCount) {
  const gatewayText = unreportedCount === 1 ? "1 gateway does" : `${unreportedCount} gateways do`;
  for (const operation of ["reads", "writes"]) {
    const sum = sumClientRequests(first, last, operation);
    const isIdle = sum.requestCount === 0;
    const isComplete = sum.isComplete && !unreportedCount;
    const symptom = formatSymptom(last.gateways.flatMap((gateway) => gateway[operation] ?? []));
    const idleText = isComplete ? "idle" : "unknown";
    const latencyText = `p99 ${formatPercentile(sum, 0.99)}${isComplete ? "" : " (partial)"}`;
    setText(operation, symptom || (isIdle ? idleText : latencyText));
    getElement(operation).className = `figure ${symptom ? "failing" : isComplete ? "" : "partial"}`;
    setText(`${operation}-detail`, isIdle ? "" : `p50 ${formatPercentile(sum, 0.5)}, ` +
        `${Math.round(sum.requestCount / seconds)} IOPS, ${formatBytes(sum.byteCount / seconds)}/s`);
    setText(`${operation}-coverage`, unreportedCount ? `${gatewayText} not report` : "");
  }
}

function drawRepair(repair) {
  const isRepairing = repair.state === "repairing";
  const eta = repair.eta_seconds === null ? "" : `, ${Math.ceil(repair.eta_seconds)} s left`;
  setText("repair", isRepairing ? `${Math.floor(100 * repair.progress)}%${eta}` : repair.is_partial ? "unknown" : repair.state);
  Object.assign(getElement("repair-progress"), {value: repair.progress, hidden: !isRepairing});
  const details = [];
  if (isRepairing) details.push(`${formatBytes(repair.bytes_per_second)}/s`);
  if (repair.degraded_ranges) {
    details.push(`${repair.is_partial ? "at least " : ""}${repair.degraded_ranges} degraded ranges`);
  }
  if (repair.rebalance_state !== "idle") {
    details.push(`rebalance ${repair.rebalance_state}, ${formatBytes(repair.rebalance_remaining_bytes)} planned`);
  }
  setText("repair-detail", details.join(", "));
}

function drawRedundancy(failureCount, isKnown) {
  const text = `${failureCount} more ${failureCount === 1 ? "failure" : "failures"}`;
  setText("redundancy", isKnown ? text : "unknown");
  setText("redundancy-detail", isKnown || failureCount === 0 ? "" : `at least ${text}`);
  getElement("redundancy").className = `figure ${isKnown ? (failureCount < 2 ? "failing" : "") : "partial"}`;
}

function drawSpace(status, isKnown) {
  const usedPercent = Math.round(100 * status.used_bytes / Math.max(1, status.used_bytes + status.free_bytes));
  setText("space", isKnown ? `${usedPercent}% used` : "unknown");
  getElement("space").classList.toggle("partial", !isKnown);
  setText("space-detail",
          `${formatBytes(status.used_bytes)} used${isKnown ? `, ${formatBytes(status.free_bytes)} free` : ""}`);
}

function drawStatus(status, diskCount) {
  drawRedundancy(status.tolerated_failure_count, !status.unknown_fields.includes("tolerated_failure_count"));
  drawSpace(status, !status.unknown_fields.includes("free_bytes"));
  setText("summary", `${status.machine_count} machines, ${diskCount} disks, ${status.volume_count} volumes, ` +
      `leader ${status.leader}`);
  getElement("problems").replaceChildren(...status.problems.map((problem) => createElement("li", "problem", problem)));
}

// Returns the domain that all names end with, or an empty string.
function findCommonDomain(names) {
  const domain = names[0]?.match(/^[^.]+(\.\D.*)$/)?.[1] ?? "";
  return names.every((name) => name.endsWith(domain) && name !== domain) ? domain : "";
}

// Cells are created again only when the set of disks changes, so that a tooltip stays open across polls.
function createCells(disks) {
  const layout = JSON.stringify(disks.map((disk) => [disk.id, disk.machine, disk.rack]));
  if (layout === drawnLayout) return;
  drawnLayout = layout;
  cellsByDiskId.clear();
  const compare = new Intl.Collator("en", {numeric: true}).compare;
  const domain = findCommonDomain(disks.map((disk) => disk.machine));
  groupsByMachineName.clear();
  for (const disk of [...disks].sort((a, b) => compare(a.rack, b.rack) || compare(a.machine, b.machine))) {
    if (!groupsByMachineName.has(disk.machine)) {
      const group = createElement("div", "machine");
      const label = disk.machine.slice(0, disk.machine.length - domain.length);
      group.append(createElement("span", "name", label), createElement("div", "disks"));
      groupsByMachineName.set(disk.machine, group);
    }
    cellsByDiskId.set(disk.id, groupsByMachineName.get(disk.machine).lastChild.appendChild(createElement("div", "disk")));
  }
  getElement("machines").className = disks.length > LARGE_DISK_COUNT ? "large" : "";
  getElement("machines").replaceChildren(...groupsByMachineName.values());
}

function drawMachines(machines) {
  for (const machine of machines) {
    const group = groupsByMachineName.get(machine.name);
    if (!group) continue;
    group.classList.toggle("maintenance", machine.is_in_maintenance);
    group.title = `${machine.name}: ${machine.state}${machine.is_in_maintenance ? ", in maintenance" : ""}`;
  }
}

function drawDisks(first, last, seconds) {
  createCells(last.disks);
  const getRepairBytes = (disk) => disk.repair_read_bytes + disk.repair_written_bytes;
  const earlierBytes = new Map(first.disks.map((disk) => [disk.id, getRepairBytes(disk)]));
  const getRate = (disk) => (getRepairBytes(disk) - (earlierBytes.get(disk.id) ?? getRepairBytes(disk))) / seconds;
  const maxRate = last.disks.reduce((maximum, disk) => Math.max(maximum, getRate(disk)), 0);
  const measure = getElement("measure").value;
  const showsTraffic = measure === "traffic" || (measure === "auto" && maxRate > 0);
  setText("scale", showsTraffic ? `0 to ${formatBytes(maxRate)}/s of rebuild traffic` : "0 to 100% full");
  for (const disk of last.disks) {
    const fill = disk.used_bytes / Math.max(1, disk.capacity_bytes);
    const level = showsTraffic ? getRate(disk) / Math.max(1, maxRate) : fill;
    const cell = cellsByDiskId.get(disk.id);
    cell.className = `disk ${disk.state}`;
    cell.style.background = `hsl(212 70% ${94 - 64 * level}%)`;
    cell.title = `Disk ${disk.id}: ${disk.path} on ${disk.machine}${disk.rack && ` in rack ${disk.rack}`}\n` +
        `${disk.state}, ${Math.round(100 * fill)}% of ${formatBytes(disk.capacity_bytes)}, ` +
        `rebuild ${formatBytes(getRate(disk))}/s`;
  }
}

function drawHealth() {
  const last = samples.at(-1);
  const ageMs = performance.now() - (last?.timeMs ?? 0);
  const isStale = Boolean(pollError) || (ageMs > MAX_DATA_AGE_MS && Boolean(sessionStorage.getItem("token")));
  const age = last ? ` The data below is ${Math.floor(ageMs / 1000)} s old.` : "";
  setText("error", isStale ? formatAdvice(pollError) + age : "");
  getElement("error").title = pollError?.message ?? "";
  document.body.className = isStale ? "stale" : "";
  const health = isStale ? "unknown" : last?.health;
  Object.assign(getElement("health"), {textContent: health, className: health, hidden: !last});
}

async function refreshPage() {
  const [status, repair, disks, gateways, topVolumes, machines] =
      await Promise.all(["status", "repair", "disks", "gateways", "top-volumes", "machines"].map(fetchResource));
  // The window must not reach back across an outage.
  if (pollError || performance.now() - samples.at(-1)?.timeMs > MAX_DATA_AGE_MS) samples.length = 0;
  const health = status.unknown_fields.includes("health") ? "unknown" : status.health;
  samples.push({timeMs: performance.now(), health, disks, gateways});
  if (samples.length > WINDOW_SAMPLE_COUNT + 1) samples.shift();
  const [first, last] = [samples[0], samples.at(-1)];
  const seconds = Math.max(1, last.timeMs - first.timeMs) / 1000;
  drawStatus(status, disks.length);
  drawClients(first, last, seconds, status.unreported_gateway_count);
  drawVolumes(topVolumes);
  drawRepair(repair);
  drawDisks(first, last, seconds);
  drawMachines(machines);
  document.querySelector("main").hidden = false;
  refreshVolumes();
}

// A leader that reports the status may still refuse these requests, and their failure must not hide the status.
function refreshVolumes() {
  refreshMatches().catch((error) => {
    drawTable("matches", []);
    setText("matches-note", error.status === 503 ? "The leader cannot list volumes now." : formatAdvice(error));
  });
  refreshDetails().catch(() => { getElement("volume-section").hidden = true; });
}

async function pollCluster() {
  if (sessionStorage.getItem("token")) {
    pollError = await refreshPage().catch((cause) => cause);
    drawHealth();
  }
  getElement("login").hidden = Boolean(sessionStorage.getItem("token"));
  setTimeout(pollCluster, POLL_INTERVAL_MS);
}

// The server refuses an overlong header before it checks the token, and so not with status 401.
function storeToken(token) {
  sessionStorage.setItem("token", encodeURIComponent(token).slice(0, MAX_TOKEN_LENGTH));
}

getElement("login").addEventListener("submit", (event) => {
  event.preventDefault();
  storeToken(getElement("token").value.trim());
});

getElement("search").addEventListener("input", refreshVolumes);

document.addEventListener("click", async (event) => {
  if (!event.target.matches("a.volume")) return;
  event.preventDefault();
  selectedVolumeName = event.target.textContent;
  await refreshDetails();
  getElement("volume-section").scrollIntoView({block: "nearest"});
});

// A browser never sends the fragment to the server.
const fragmentToken = new URLSearchParams(location.hash.slice(1)).get("token");
if (fragmentToken) {
  storeToken(fragmentToken);
  history.replaceState(null, "", location.pathname);
}
setInterval(drawHealth, AGE_CHECK_INTERVAL_MS);
pollCluster();
