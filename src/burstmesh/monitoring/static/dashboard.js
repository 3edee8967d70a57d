// Polls dashboard.json and updates the page. All text is set with textContent, never as HTML.
"use strict";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 30000;
const MAX_DATA_AGE_MS = 3 * POLL_INTERVAL_MS;
const CHART_CONFIG = { responsive: true, displayModeBar: false };

let startingReason = null;
let latestData = null;
let receivedAt = performance.now();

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

function setHeadline(text, severity) {
  setText("health", text, severity);
  const status = latestData?.status;
  document.title = status ? `${text} - ${status.name}: step ${formatNumber(status.step)}` : text;
}

function describeMember(member, leader) {
  if (!member.is_reachable) return [`unreachable: ${member.error ?? "no connection yet"}`, "error"];
  if (!member.is_voting) return ["not voting", "warning"];
  const role = member.name === leader ? "leader" : "voting";
  return member.shortfall ? [`${role}, lagging: needs ${member.shortfall}`, "warning"] : [role, "healthy"];
}

function createMemberRow(member, leader) {
  const [state, stateClass] = describeMember(member, leader);
  const row = document.createElement("tr");
  for (const text of [
    member.name,
    state,
    formatNumber(member.step),
    formatNumber(member.total_tokens),
    formatNumber(member.core_seconds, 1, 1 / 3600),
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

// The text does not wait for this script, which takes seconds on a slow link.
function loadPlotly() {
  const script = Object.assign(document.createElement("script"), { id: "plotly", src: "plotly.min.js" });
  const setChartTexts = (text) => ["loss-chart", "goodput-chart"].forEach((id) => setText(id, text));
  setChartTexts("Loading the charts");
  script.onload = () => {
    setChartTexts("");
    drawCharts(latestData);
  };
  script.onerror = () => script.remove(); // The next update repeats the request.
  document.head.append(script);
}

function drawChart(id, curves, rangemode, hasSteps) {
  const traces = Object.entries(curves).map(([name, { steps, values }]) => ({
    name, x: steps, y: values, mode: steps.length < 50 ? "lines+markers" : "lines",
  }));
  const visible = traces.some((trace) => trace.x.length);
  const fixedrange = matchMedia("(pointer: coarse)").matches; // A swipe scrolls the page.
  const emptyText = hasSteps ? "No timed steps yet" : "No steps yet";
  const layout = {
    margin: { l: 44, r: 8, t: 28, b: 40 },
    xaxis: { title: { text: "Step" }, zeroline: false, visible, fixedrange },
    yaxis: { rangemode, visible, fixedrange },
    dragmode: fixedrange ? false : "zoom",
    annotations: visible ? [] : [{ text: emptyText, showarrow: false, xref: "paper", yref: "paper" }],
    legend: { orientation: "h", x: 1, xanchor: "right", y: 1, yanchor: "bottom" },
    uirevision: id, // An update keeps the user's zoom.
  };
  Plotly.react(id, traces, layout, CHART_CONFIG);
}

function drawCharts({ status, curves }) {
  if (!document.getElementById("plotly")) loadPlotly();
  if (!window.Plotly) return;
  drawChart("loss-chart", { training: curves.loss, "held-out": curves.held_out_loss }, "normal", status.step);
  drawChart("goodput-chart", { "tokens/s": curves.tokens_per_second }, "tozero", status.step);
}

function renderPage({ status, curves, headline, remaining_s, open_steps }) {
  setText("name", `${status.name} (${status.role})`);
  setHeadline(...headline);
  setText("step", `${formatNumber(status.step)} of ${formatNumber(status.run_last_step)}`);
  document.getElementById("progress").value = status.run_last_step ? status.step / status.run_last_step : 1;
  setText("loss", formatNumber(status.loss, 4));
  setText("held-out-loss", formatNumber(status.held_out_loss, 4));
  setText("held-out-step", status.held_out_step ? `at step ${formatNumber(status.held_out_step)}` : "");
  setText("goodput", formatNumber(status.state === "training" ? status.tokens_per_second : null));
  setText("remaining", formatDuration(remaining_s));
  const waitingFor = status.state === "paused" ? `nothing: paused at --until-step ${status.last_step}` : status.waiting_for;
  setText("waiting-for", `${waitingFor} (${formatDuration(status.seconds_since_commit)})`);
  const progress = Object.entries(open_steps).map(([step, text]) => `${step}: ${text}`);
  setText("open-steps", progress.join("\n") || "none");
  setText("pace", status.pace ? `${status.pace.limit}: ${status.pace.reason}` : "-");
  setText("workers", formatCounts(status.pool.workers));
  setText("pool-events", formatCounts(status.pool.counters));
  const rows = status.members.map((member) => createMemberRow(member, status.leader));
  document.getElementById("members").replaceChildren(...rows);
  drawCharts({ status, curves });
}

function renderOutage() {
  document.querySelector("main").classList.add("stale");
  const age = `data from ${formatDuration((performance.now() - receivedAt) / 1000)} ago`;
  if (["finished", "paused", "diverged"].includes(latestData?.status.state)) {
    setText("data-age", `(the peer no longer answers; ${age})`);
    return;
  }
  setHeadline(startingReason ?? "the peer does not answer", "error");
  setText("data-age", latestData ? `(${age})` : "");
  setText("goodput", "-");
  setText("remaining", "-");
}

async function pollPeer() {
  // A paused peer accepts the connection, so its request fails only at the timeout.
  const timer = setInterval(() => {
    if (performance.now() - receivedAt > MAX_DATA_AGE_MS) renderOutage();
  }, POLL_INTERVAL_MS);
  const reply = await fetch("dashboard.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) })
    .then((response) => response.json())
    .catch(() => null);
  startingReason = reply?.waiting_for; // A starting peer sends it with status 503.
  const data = reply?.status ? reply : null;
  clearInterval(timer);
  setTimeout(pollPeer, POLL_INTERVAL_MS);
  if (!data) {
    renderOutage();
    return;
  }
  [latestData, receivedAt] = [data, performance.now()];
  document.querySelector("main").classList.remove("stale");
  setText("data-age", "");
  renderPage(data);
}

pollPeer();
