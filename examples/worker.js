// A worker with no dependencies, written from docs/protocol.md. Its handler counts the words of a text.
//
//     node examples/worker.js cluster/worker.toml [NAME]
"use strict";
const crypto = require("crypto"), fs = require("fs"), net = require("net"), tls = require("tls");

const handlers = {
  async words(input) {
    return input.text.split(/\s+/).filter(Boolean).length;
  },
};

const HELLO = 1, BEAT = 2, NUMBERS = 3, VALUES = 4, DRAIN = 5;
const WELCOME = 16, REJECT = 17, TASKS = 18, OUTCOMES = 19, MOVE = 20;
const FLOAT = 1, ERROR = 4, HELD = 6, RELEASED = 7, DECLINED = 1;
const FIRST_CODE = 0xffffff00, CANCELLED = FIRST_CODE + 65;
const BEAT_MS = 250, SILENT_MS = 1500, GRACE_MS = 7000;

// With these, a worker that loses its node is back within 3 s, which is the longest that its seats wait for it.
const CONNECT_MS = 450; // for TCP alone
const FIRST_PATIENCE_MS = 900, MOST_PATIENCE_MS = 1800; // for TLS and a welcome, shared by the nodes that may be frozen
const FIRST_PAUSE_MS = 300, MOST_PAUSE_MS = 600, MOVE_PAUSE_MS = 20; // at most, between two attempts
const RACE_MS = 3000, RACE_GAP_MS = 150; // see `race`
const BALANCED_REFUSALS = 20; // that are final, where one address may lead to any node

// As much MessagePack as this worker needs.

function pack(value) {
  const head = (tag, number) => Buffer.from([tag, number >>> 24, number >>> 16, number >>> 8, number]);
  if (value === null) return Buffer.from([0xc0]);
  if (typeof value === "number") return head(0xce, value);
  if (typeof value === "string") return Buffer.concat([head(0xdb, Buffer.byteLength(value)), Buffer.from(value)]);
  if (Buffer.isBuffer(value)) return Buffer.concat([head(0xc6, value.length), value]);
  if (Array.isArray(value)) return Buffer.concat([head(0xdd, value.length), ...value.map(pack)]);
  return Buffer.concat([head(0xdf, Object.keys(value).length), ...Object.entries(value).flat().map(pack)]);
}

function unpack(data) {
  let at = 0;
  const take = (size) => data.subarray(at, (at += size));
  const uint = (size) => (size === 8 ? Number(take(8).readBigUInt64BE()) : take(size).readUIntBE(0, size));
  const int = (size) => (size === 8 ? Number(take(8).readBigInt64BE()) : take(size).readIntBE(0, size));
  const list = (length) => Array.from({ length }, next);
  const map = (length) => Object.fromEntries(Array.from({ length }, () => list(2)));
  function next() {
    const tag = uint(1);
    if (tag < 0x80) return tag;
    if (tag < 0x90) return map(tag - 0x80);
    if (tag < 0xa0) return list(tag - 0x90);
    if (tag < 0xc0) return take(tag - 0xa0).toString();
    if (tag >= 0xe0) return tag - 0x100;
    if (tag === 0xc0) return null;
    if (tag === 0xc2 || tag === 0xc3) return tag === 0xc3;
    if (tag >= 0xc4 && tag <= 0xc6) return take(uint(1 << (tag - 0xc4)));
    if (tag === 0xcb) return take(8).readDoubleBE();
    if (tag >= 0xcc && tag <= 0xcf) return uint(1 << (tag - 0xcc));
    if (tag >= 0xd0 && tag <= 0xd3) return int(1 << (tag - 0xd0));
    if (tag >= 0xd9 && tag <= 0xdb) return take(uint(1 << (tag - 0xd9))).toString();
    if (tag === 0xdc || tag === 0xdd) return list(uint(2 << (tag - 0xdc)));
    if (tag === 0xde || tag === 0xdf) return map(uint(2 << (tag - 0xde)));
    throw new Error("this worker does not read arrays or other extension types");
  }
  return next();
}

// The profile, as `tallyhouse init` writes it.

const profile = fs.readFileSync(process.argv[2], "utf8");
const token = profile.match(/^token = "(.*)"/m)[1];
const caText = profile.match(/^ca\s*=\s*("""|'''|"|')([^]*?)\1/m)?.[2].replaceAll("\\n", "\n");
const ca = caText?.match(/-----BEGIN CERTIFICATE-----[^]*?-----END CERTIFICATE-----/g);
if (ca === null) throw new Error("the profile's ca is not a PEM certificate");
const listed = Object.fromEntries(
  [...profile.split("[nodes]")[1].matchAll(/^([\w-]+) = "(.*)"/gm)].map((match) => match.slice(1)),
);
const forcedTls = profile.match(/^tls\s*=\s*(true|false)/m)?.[1];
const isLoopback = (address) => /^(127(\.\d+){3}|localhost|\[::1\]):\d+$/i.test(address);
const usesTls = (address) => (forcedTls ? forcedTls === "true" : ![address, ...Object.values(listed)].every(isLoopback));

// A cluster's private CA signs only its nodes, so its word is enough. Any other CA signs for strangers too.
const isPrivate = (pem) => new crypto.X509Certificate(pem).subject.split("\n").includes("O=Tallyhouse private CA");
const checkServerIdentity = ca?.every(isPrivate) ? () => undefined : tls.checkServerIdentity;

// A seal keeps the text of an error for good, so credentials are taken out first. Everyday text must stay as it is.

const SECRET_NAME = /(_(KEYS?|TOKEN|PASS|PW|PAT|CREDS|AUTH|COOKIE|JWT)|APIKEY|SECRETS?|PASS(WORD|WD|PHRASE)|CREDENTIALS?)(_\d+)?$/i;
const SETTING_NAME = /^_MAX_|_(EOS|BOS|PAD|UNK|SEP|MASK|STOP)_TOKEN$|_(SORT|PRIMARY|PARTITION|CACHE|ANSWER|LABEL|PUBLIC)_KEYS?$/i;
const HINTING_NAME = /KEY|TOKEN|SECRET|PASS|CREDENTIAL|AUTH/i;
const SECRET_SHAPES = [
  /(?<=:\/\/[^\s:/@]{0,256}:)(?!\d{1,5}\/)\S{1,1024}(?=@)/g, // the password in a URL
  /(?<=\b(Bearer|Basic) )(?=\S+[A-Z\d])\S{12,}/g,
  /\bsk-(?=[\w-]*[A-Z\d])[\w-]{16,}/g,
];

// A name such as JUDGE_KEY is believed. One such as TOKEN_FOR_JUDGE needs a value that looks random.
function isSecret([name, value]) {
  const isPath = /^[~.]{0,2}(\/[\w.-]*)+$/.test(value) && (value.includes(".") || fs.existsSync(value));
  if (value.length < 6 || isPath) return false;
  const looksRandom = (value.match(/[A-Za-z\d]{16,}/g) ?? []).some((run) => /\d[A-Za-z]/.test(run));
  return (SECRET_NAME.test(`_${name}`) && !SETTING_NAME.test(`_${name}`)) || (HINTING_NAME.test(name) && looksRandom);
}

function redact(text) {
  const values = [token, ...Object.entries(process.env).filter(isSecret).map(([, value]) => value)];
  for (const secret of [...values.sort((a, b) => b.length - a.length), ...SECRET_SHAPES]) text = text.replaceAll(secret, "[redacted]");
  return text;
}

// The worker.

const tasks = new Map(); // by job and origin: {ticket, deadline, frame}, from the offer to the outcome
const refusers = new Set();
let nodes = listed, node, socket, beat, identity = Buffer.alloc(0);
let welcomed = false, draining = false, done = 0, busy = 0, received = 0;
let failedNodes = [], failures = 0; // the nodes in the order in which they last failed, and the failures since a welcome
let isBalanced = Object.keys(listed).length === 1; // until a welcome shows that the one entry is a node's
let echoes = false, raceUntil = 0;

const keyOf = (ticket) => ticket.toString("hex", 0, 8);

function frame([type, payload = Buffer.alloc(0)]) {
  const header = Buffer.alloc(8);
  header.writeUInt32LE(payload.length, 0);
  header.writeUInt16LE(type, 4);
  header.writeUInt16LE(done & 0xffff, 6);
  return Buffer.concat([header, payload]);
}

// Each message is a type and a payload. Every write ends with a BEAT that acknowledges the tasks received.
function send(...messages) {
  if (!welcomed) return;
  const count = Buffer.alloc(2);
  count.writeUInt16LE(received & 0xffff);
  socket.write(Buffer.concat([...messages, [BEAT, count]].map(frame)));
  clearTimeout(beat);
  beat = setTimeout(send, BEAT_MS);
}

function row(ticket, kind, word = 0) {
  const rest = Buffer.alloc(10);
  rest.writeUInt16LE(kind, 0);
  if (kind === FLOAT) rest.writeDoubleLE(word, 2);
  else rest.writeBigUInt64LE(BigInt(word), 2);
  return Buffer.concat([ticket, rest]);
}

async function onTask(ticket, [, handler, , input, startMs, remainingMs]) {
  received++;
  const held = tasks.get(keyOf(ticket));
  if (held || draining) {
    done++;
    if (!held?.ticket.equals(ticket)) send([NUMBERS, row(ticket, RELEASED, DECLINED)]);
    return;
  }
  const task = { ticket: Buffer.from(ticket), deadline: performance.now() + startMs + remainingMs };
  tasks.set(keyOf(ticket), task);
  busy++;
  if (startMs) await new Promise((start) => setTimeout(start, startMs));
  try {
    const value = await handlers[handler](unpack(input));
    if (typeof value !== "number") throw new TypeError(`the handler must return a number, not ${value === null ? value : typeof value}`);
    task.frame = [NUMBERS, row(task.ticket, FLOAT, value)];
  } catch (error) {
    task.frame = [VALUES, pack([row(task.ticket, ERROR), [Buffer.from(redact(String(error)).slice(0, 500))]])];
  }
  busy--;
  done++; // only now is the slot free, even if the task was cancelled long ago
  if (tasks.get(keyOf(task.ticket)) === task) send(task.frame);
}

function onOutcome(outcome) {
  const task = tasks.get(keyOf(outcome)), number = outcome.readUInt32LE(12);
  if (!task?.ticket.subarray(0, 12).equals(outcome.subarray(0, 12))) return;
  if (Boolean(task.frame) === (number === CANCELLED)) return;
  tasks.delete(keyOf(outcome));
  const origin = outcome.readUInt32LE(4);
  console.log(JSON.stringify(number < FIRST_CODE ? { origin, round: number } : { origin, code: number - FIRST_CODE }));
}

function onWelcome(welcome) {
  identity = Buffer.from(welcome.identity);
  const stillListed = Object.entries(listed).filter(([name, address]) => !welcome.former?.[name]?.includes(address));
  nodes = { ...listed, ...welcome.nodes, ...Object.fromEntries(stillListed) };
  isBalanced &&= !(Object.keys(listed)[0] in welcome.nodes);
  if (isBalanced) nodes = Object.fromEntries(Object.keys(nodes).map((name) => [name, Object.values(listed)[0]]));
  echoes = welcome.echoes;
  refusers.clear();
  failures = 0;
  if (welcomed) return;
  welcomed = true;
  // The inventory goes first: a HELD row for each task that has no outcome, whether or not it has finished.
  const held = [...tasks.values()].sort((a, b) => b.deadline - a.deadline);
  const leftMs = (task) => Math.max(0, Math.floor(task.deadline - performance.now()));
  send(...(draining ? [[DRAIN]] : []), ...held.map((task) => [NUMBERS, row(task.ticket, HELD, leftMs(task))]));
  for (const task of held) if (task.frame) send(task.frame);
}

// Returns whether to dial again at once.
function onReject({ error, message }) {
  console.error(`node ${node}: ${message}`);
  if (error === "Overloaded" || error === "Unavailable") return false;
  refusers.add(isBalanced ? refusers.size : node);
  if (isBalanced ? refusers.size >= BALANCED_REFUSALS : 2 * refusers.size > Object.keys(nodes).length) process.exit(1);
  return isBalanced;
}

// One that has never failed, at random, or else the longest untried. So a frozen node is dialled once in each pass.
function chooseNode(wanted) {
  const names = Object.keys(nodes);
  const choices = [names.filter((name) => wanted.includes(name)), names.filter((name) => !failedNodes.includes(name))]
    .find((list) => list.length);
  return choices ? choices[Math.floor(Math.random() * choices.length)] : failedNodes.find((name) => name in nodes);
}

// A crowded node is as slow to answer as a frozen one, so patience grows once every node has failed.
function patienceMs() {
  const count = Object.keys(nodes).length, mayBeFrozen = count >= 5 ? 2 : 1;
  return (failures < count ? FIRST_PATIENCE_MS : MOST_PATIENCE_MS) / mayBeFrozen;
}

function dial() {
  const [, host, port] = nodes[node].match(/^\[?(.*?)\]?:(\d+)$/);
  const where = { host, port: Number(port) + 2 };
  return usesTls(nodes[node]) ? tls.connect({ ...where, ca, checkServerIdentity }) : net.connect(where);
}

function connect(wanted) {
  node = chooseNode(wanted);
  done = 0;
  if (performance.now() < raceUntil) race();
  else use(dial());
}

// A load balancer may lead back to the node that went silent. So dial again and again, until a node echoes a BEAT.
function race() {
  const runners = [];
  const starter = setInterval(() => (performance.now() < raceUntil ? start() : finish(dial())), RACE_GAP_MS);
  function start() {
    const runner = dial().on("error", () => {});
    runners.push(runner);
    runner.once("data", (echo) => finish(runner, echo)).write(frame([BEAT]));
  }
  function finish(winner, echo) {
    clearInterval(starter);
    for (const runner of runners) if (runner !== winner) runner.destroy();
    use(winner, echo);
  }
  start();
}

// `rest` is what has been read from the connection already.
function use(connection, rest = Buffer.alloc(0)) {
  socket = connection;
  socket.setNoDelay(true);

  const dialledAt = performance.now();
  let moveTo, giveUp, hasGivenUp = false;
  function giveUpAfter(ms) {
    clearTimeout(giveUp);
    giveUp = setTimeout(() => {
      hasGivenUp = true;
      socket.destroy();
    }, ms);
  }
  giveUpAfter(socket.connecting ? CONNECT_MS : patienceMs());
  socket.on("connect", () => giveUpAfter(patienceMs()));
  socket.on("error", (error) => console.error(`node ${node}: ${error.message}`));
  socket.on("close", () => {
    clearTimeout(giveUp);
    failedNodes = [...failedNodes.filter((name) => name !== node), node];
    failures++;
    const pauseMs = Math.random() * (moveTo ? MOVE_PAUSE_MS : Math.min(FIRST_PAUSE_MS * failures, MOST_PAUSE_MS));
    const spentMs = welcomed ? 0 : performance.now() - dialledAt; // a failed attempt counts toward the pause
    const onlyBroke = welcomed && !hasGivenUp; // so this node may be well, while another is frozen
    if (welcomed && hasGivenUp && isBalanced && echoes) raceUntil = performance.now() + RACE_MS;
    welcomed = false;
    setTimeout(connect, Math.max(0, pauseMs - spentMs), moveTo ?? (onlyBroke ? [node] : []));
  });
  socket.on("data", (data) => {
    giveUpAfter(SILENT_MS);
    rest = Buffer.concat([rest, data]);
    while (rest.length >= 8 && rest.length >= 8 + rest.readUInt32LE(0)) {
      const type = rest.readUInt16LE(4), count = rest.readUInt16LE(6);
      const payload = rest.subarray(8, 8 + rest.readUInt32LE(0));
      rest = rest.subarray(8 + payload.length);
      if (type === WELCOME) onWelcome(unpack(payload));
      if (type === TASKS) unpack(payload.subarray(22 * count)).forEach((offer, i) => onTask(payload.subarray(22 * i, 22 * i + 22), offer));
      if (type === OUTCOMES) for (let at = 0; at < payload.length; at += 16) onOutcome(payload.subarray(at, at + 16));
      if (type === REJECT && onReject(unpack(payload))) moveTo = [];
      if (type === MOVE) moveTo = unpack(payload);
      if (type === REJECT || type === MOVE) socket.destroy();
    }
  });

  received = busy;
  socket.write(frame([HELLO, pack({
    protocol: 1,
    token,
    name: process.argv[3] ?? `js-${process.pid}`,
    handlers: Object.keys(handlers).map((name) => [name, null]),
    slots: 32,
    busy,
    held: tasks.size,
    identity,
  })]));
}

process.on("SIGTERM", () => {
  draining = true;
  send([DRAIN]);
  const end = performance.now() + GRACE_MS;
  setInterval(() => tasks.size && performance.now() < end || process.exit(0), 50);
});

connect([]);
