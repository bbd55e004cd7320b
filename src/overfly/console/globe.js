// The globe. Positions and standing contacts follow from the fleet file; booked passes and colours come from the leader.

import { $, blank, colour, inFull } from "./dom.js";
import { subsolar } from "./sky.js";
import { clock, dateOf, span } from "./time.js";
import { feature, geoCircle, geoGraticule10, geoOrthographic, geoPath } from "./vendor/geo.js";

const EARTH_KM = 6371;
const RAD = Math.PI / 180;
const TAU = 2 * Math.PI;
const POINTING_PX = 12;

const atlas = await (await fetch("vendor/land-110m.json")).json();
const land = feature(atlas, atlas.objects.land);

export class Globe {
  #canvas = $("#globe canvas");
  #map = document.createElement("canvas");
  #mapped = "";
  #view = { lon: subsolar(dateOf(clock.now()))[0] - 55, lat: 20, zoom: 1 };
  #pointer = null;

  constructor(fleet, sky) {
    this.fleet = fleet;
    this.sky = sky;
    this.names = [...fleet.satellites, ...fleet.stations.map((station) => station.name)];
    this.numbers = new Map(this.names.map((name, i) => [name, i]));
    this.retired = new Set(fleet.retired);
    this.stationsKm = fleet.stations.flatMap(({ lat, lon }) =>
      [Math.cos(lat * RAD) * Math.cos(lon * RAD), Math.cos(lat * RAD) * Math.sin(lon * RAD), Math.sin(lat * RAD)]
        .map((part) => part * EARTH_KM));
    const [canvas, view] = [this.#canvas, this.#view];
    canvas.onpointerdown = (event) => canvas.setPointerCapture(event.pointerId);
    canvas.onpointerleave = () => (this.#pointer = null);
    canvas.onpointermove = (event) => {
      this.#pointer = event.buttons ? null : [event.offsetX, event.offsetY];
      if (!event.buttons) return;
      view.lon -= (0.25 * event.movementX) / view.zoom;
      view.lat = Math.max(-90, Math.min(90, view.lat + (0.25 * event.movementY) / view.zoom));
    };
    canvas.onwheel = (event) => {
      event.preventDefault();
      view.zoom = Math.max(0.5, Math.min(6, view.zoom * Math.exp(-event.deltaY / 600)));
    };
  }

  /** The satellites named in `decayed` are left out, since their elements may put them anywhere. */
  draw(overview, decayed) {
    const { context, width, height } = blank(this.#canvas);
    if (!width || !height) return;
    const nowS = clock.now();
    const radius = 0.42 * Math.min(width, height) * this.#view.zoom;
    context.drawImage(this.#earth(width, height, radius, nowS), 0, 0, width, height);
    const sky = this.sky.at(nowS);
    if (sky?.km.length !== 3 * this.fleet.satellites.length) return;
    const nodes = this.#project([...sky.km, ...this.stationsKm], width, height, radius);
    for (const node of nodes) node.seen &&= !decayed.has(node.name) && !this.retired.has(node.name);
    this.#drawContacts(context, nodes, sky.contacts, overview, nowS);
    this.#drawNodes(context, nodes, overview, nowS);
    this.#drawTip(nodes, overview, nowS, width);
  }

  /** Drawn again only when the view or the night has moved. */
  #earth(width, height, radius, nowS) {
    const { lon, lat } = this.#view;
    const wanted = [width, height, radius, lon, lat, Math.floor(nowS / 120)].join();
    if (wanted === this.#mapped) return this.#map;
    this.#mapped = wanted;
    const { context } = blank(this.#map, width, height);
    const centre = [width / 2, height / 2];
    const path = geoPath(geoOrthographic().rotate([-lon, -lat]).scale(radius).translate(centre), context);
    const paint = (shape, fill, stroke) => {
      context.beginPath();
      path(shape);
      if (fill) Object.assign(context, { fillStyle: fill }).fill();
      if (stroke) Object.assign(context, { strokeStyle: stroke, lineWidth: 0.6 }).stroke();
    };
    const air = context.createRadialGradient(...centre, radius, ...centre, 1.1 * radius);
    air.addColorStop(0, "#3f8fff45");
    air.addColorStop(1, "#3f8fff00");
    Object.assign(context, { fillStyle: air }).fillRect(0, 0, width, height);
    paint({ type: "Sphere" }, "#133058");
    paint(geoGraticule10(), null, "#ffffff0d");
    paint(land, "#36598a", "#6690c7");
    const [sunLon, sunLat] = subsolar(dateOf(nowS));
    for (let reach = 92; reach > 78; reach -= 2) {
      paint(geoCircle().center([sunLon + 180, -sunLat]).radius(reach)(), "#02061415");
    }
    return this.#map;
  }

  #project(km, width, height, radius) {
    const [lon, lat] = [this.#view.lon * RAD, this.#view.lat * RAD];
    return this.names.map((name, i) => {
      const [x, y, z] = [km[3 * i] / EARTH_KM, km[3 * i + 1] / EARTH_KM, km[3 * i + 2] / EARTH_KM];
      const [out, east] = [x * Math.cos(lon) + y * Math.sin(lon), y * Math.cos(lon) - x * Math.sin(lon)];
      const [near, north] = [out * Math.cos(lat) + z * Math.sin(lat), z * Math.cos(lat) - out * Math.sin(lat)];
      const seen = near > 0 || Math.hypot(east, north) > 1.001;
      const isStation = i >= this.fleet.satellites.length;
      return { name, i, isStation, seen, x: width / 2 + radius * east, y: height / 2 - radius * north };
    });
  }

  #drawContacts(context, nodes, contacts, overview, nowS) {
    const pair = (a, b) => Math.min(a, b) * nodes.length + Math.max(a, b);
    const reserved = (overview?.load.carrying ?? []).filter(([, , startS, endS]) => startS <= nowS && nowS < endS);
    const booked = (overview?.booked_passes ?? [])
      .filter((pass) => pass.start_s <= nowS && nowS < pass.end_s)
      .map((pass) => [this.numbers.get(pass.satellite), this.numbers.get(pass.station)]);
    const carrying = new Set([...reserved, ...booked].map(([a, b]) => pair(a, b)));
    const isUp = ({ name }) => overview?.down[name] === undefined && !overview?.without_contacts.includes(name) && !this.retired.has(name);
    const live = [...contacts, ...booked].filter(([a, b]) => [nodes[a], nodes[b]].every((node) => node && isUp(node)));
    const passes = live.filter(([, b]) => nodes[b].isStation).length;
    $("#contacts").textContent = `${live.length - passes} crosslinks open\n${passes} passes open`;
    for (const [isPass, isBusy, alpha, lineWidth] of [
      [false, false, 0.2, 1], [true, false, 0.45, 1], [false, true, 0.8, 1.2], [true, true, 1, 1.8],
    ]) {
      context.beginPath();
      for (const [a, b] of live) {
        if (nodes[b].isStation !== isPass || carrying.has(pair(a, b)) !== isBusy) continue;
        if (!nodes[a].seen || !nodes[b].seen) continue;
        context.moveTo(nodes[a].x, nodes[a].y);
        context.lineTo(nodes[b].x, nodes[b].y);
      }
      Object.assign(context, { globalAlpha: alpha, lineWidth, strokeStyle: colour(isPass ? "pass" : "link") }).stroke();
    }
    context.globalAlpha = 1;
  }

  #drawNodes(context, nodes, overview, nowS) {
    const tones = new Map([
      ...(overview?.suspected ?? []).map((name) => [name, "warn"]),
      ...Object.keys(overview?.down ?? {}).map((name) => [name, "bad"]),
      ...(overview?.outages ?? []).filter((outage) => outage.from_s <= nowS).map(({ node }) => [node, "planned"]),
    ]);
    const size = Math.max(0.8, Math.min(2.6, 37 / Math.sqrt(this.fleet.satellites.length)));
    const seen = Object.groupBy(nodes.filter((node) => node.seen), ({ name }) => (tones.has(name) ? "marked" : "plain"));
    for (const { name, isStation, x, y } of [...(seen.plain ?? []), ...(seen.marked ?? [])]) {
      const tone = tones.get(name);
      context.fillStyle = colour(tone ?? (isStation ? "station" : "satellite"));
      context.beginPath();
      if (isStation) for (const [dx, dy] of [[0, -5], [5, 0], [0, 5], [-5, 0]]) context.lineTo(x + dx, y + dy);
      else context.arc(x, y, tone ? size + 0.9 : size, 0, TAU);
      context.fill();
      if (tone) {
        context.beginPath();
        context.arc(x, y, 7, 0, TAU);
        Object.assign(context, { lineWidth: 1, strokeStyle: `${colour(tone)}90` }).stroke();
      }
    }
    Object.assign(context, { lineWidth: 3, lineJoin: "round", strokeStyle: "#070b13d0", fillStyle: colour("text") });
    const labelled = [];
    for (const { name, x, y } of nodes.filter((node) => node.seen && node.isStation)) {
      if (labelled.some((other) => Math.abs(other.x - x) < 70 && Math.abs(other.y - y) < 12)) continue;
      labelled.push({ x, y });
      const label = name === overview?.leader ? `${name} ★` : name;
      context.strokeText(label, x + 9, y + 4);
      context.fillText(label, x + 9, y + 4);
    }
  }

  #drawTip(nodes, overview, nowS, width) {
    const away = ({ x, y }) => Math.hypot(x - this.#pointer[0], y - this.#pointer[1]);
    const near = this.#pointer && overview ? nodes.filter((node) => node.seen && away(node) < POINTING_PX) : [];
    const [node] = near.sort((a, b) => away(a) - away(b));
    const tip = $("#tip");
    tip.hidden = !node;
    if (!node) return;
    const [heardS, downS] = [overview.heard_s[node.i], overview.down[node.name]];
    const battery = overview.batteries.find(({ satellite }) => satellite === node.name);
    tip.textContent = [
      inFull(node.name),
      battery && `battery has at least ${Math.round(battery.charge_wh)} Wh`,
      downS !== undefined && `down for ${span(nowS - downS)}`,
      overview.suspected.includes(node.name) && "suspected: one node missed a contact with it",
      heardS === null ? "no telemetry in this leader's term" : `telemetry is ${span(nowS - heardS)} old`,
    ].filter(Boolean).join("\n");
    Object.assign(tip.style, { left: `${Math.min(node.x + 12, width - tip.offsetWidth)}px`, top: `${node.y + 12}px` });
  }
}
