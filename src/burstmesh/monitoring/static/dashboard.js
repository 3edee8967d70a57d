// Polls dashboard.json and updates the page. All text is set with textContent, never as HTML.
"use strict";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 30000;
const CHART_CONFIG = { responsive: true, displayModeBar: false };

function formatNumber(value, digitCount = 0, scale = 1, unit = "") {
  if (value === null || value === undefined) return "-";
  const options = { minimumFractionDigits: digitCount, maximumFractionDigits: digitCount };
  return (value * scale).toLocaleString("en-US", options) + unit;
}

function formatDuration(seconds) {
  if (seconds === null) return "-";
  const units = [[86400, " days"], [3600, " h"], [60, " min"]];
  const [size, unit] = units.find(([size]) => seconds >= 2 * size) ?? [1, " s"];
  return formatNumber(seconds, size > 60 ? 1 : 0, 1 / size, unit);
}

function formatCounts(counts) {
  const entries = Object.entries(counts).filter(([name, count]) => count && !name.includes("bytes"));
  const parts = entries.map(([name, count]) => `${formatNumber(count)} ${name.replaceAll("_", " ")}`);
  return parts.join(", ") || "none";
}

function setText(id, textContent, className = "") {
  Object.assign(document.getElementById(id), { textContent, className });
}

function describeMember(member, leader) {
  if (!member.is_reachable) return [`unreachable: ${member.error ?? "no connection yet"}`, "error"];
  if (!member.is_voting) return ["not voting", "warning"];
  return [member.name === leader ? "leader" : "voting", "healthy"];
}

function createMemberRow(member, leader) {
  const [state, stateClass] = describeMember(member, leader);
  const row = document.createElement("tr");
  for (const text of [
    member.name,
    state,
    formatNumber(member.step),
    formatNumber(member.shard_share, 0, 100, "%"),
    formatNumber(member.worker_count),
    formatNumber(member.core_count, 1),
    formatNumber(member.core_shares.useful, 0, 100, "%"),
    formatNumber(member.is_reachable ? member.fault_count : null),
    formatNumber(member.link?.sent_bytes_per_second, 1, 8e-6, " Mbit/s"),
    formatNumber(member.link?.received_bytes_per_second, 1, 8e-6, " Mbit/s"),
    formatNumber(member.link?.round_trip_s, 1, 1000, " ms"),
  ]) {
    row.insertCell().textContent = text;
  }
  row.cells[1].className = stateClass;
  return row;
}

function drawChart(id, curves, rangemode) {
  const traces = Object.entries(curves).map(([name, { steps, values }]) => ({
    name, x: steps, y: values, mode: steps.length < 50 ? "lines+markers" : "lines",
  }));
  const layout = {
    height: 250,
    margin: { l: 44, r: 8, t: 8, b: 40 },
    xaxis: { title: { text: "Step" }, zeroline: false },
    yaxis: { rangemode },
    legend: { x: 1, xanchor: "right" },
    uirevision: id, // An update keeps the user's zoom.
  };
  Plotly.react(id, traces, layout, CHART_CONFIG);
}

function renderPage({ status, curves, is_healthy, remaining_s, open_steps }) {
  document.title = `${status.name}: step ${formatNumber(status.step)}`;
  setText("name", `${status.name} (${status.role})`);
  setText("health", is_healthy ? "healthy" : "unhealthy", is_healthy ? "healthy" : "error");
  setText("step", `${formatNumber(status.step)} of ${formatNumber(status.last_step)}`);
  document.getElementById("progress").value = status.last_step ? status.step / status.last_step : 1;
  setText("loss", formatNumber(status.loss, 4));
  setText("held-out-loss", formatNumber(status.held_out_loss, 4));
  setText("goodput", formatNumber(status.tokens_per_second));
  setText("remaining", formatDuration(remaining_s));
  setText("waiting-for", `${status.waiting_for} (${formatDuration(status.seconds_since_commit)})`);
  const progress = Object.entries(open_steps).map(([step, text]) => `${step}: ${text}`);
  setText("open-steps", progress.join("\n") || "none");
  setText("pace", status.pace ? `${status.pace.limit}: ${status.pace.reason}` : "-");
  setText("workers", formatCounts(status.pool.workers));
  setText("pool-events", formatCounts(status.pool.counters));
  const rows = status.members.map((member) => createMemberRow(member, status.leader));
  document.getElementById("members").replaceChildren(...rows);
  drawChart("loss-chart", { training: curves.loss, "held-out": curves.held_out_loss }, "normal");
  drawChart("goodput-chart", { "tokens/s": curves.tokens_per_second }, "tozero");
}

async function pollPeer() {
  const data = await fetch("dashboard.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })
    .then((response) => (response.ok ? response.json() : null))
    .catch(() => null);
  setTimeout(pollPeer, POLL_INTERVAL_MS);
  document.querySelector("main").classList.toggle("stale", !data);
  if (data) renderPage(data);
  else setText("health", "the peer does not answer", "error");
}

pollPeer();
