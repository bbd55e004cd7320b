// The area of a new order: shapes that are drawn on the map, or a file.

import { colour } from "../dom.js";
import * as terra from "../vendor/draw.js";
import { asOnTheMap, beside, collection, feature, polygonOf, withLongitudes } from "./geometry.js";

const MOST_FILE_BYTES = 32e6;

/** Terra Draw stops at 180 degrees. So it counts longitude from `meridian`, which is put where the drawing begins. */
class Adapter extends terra.TerraDrawMapLibreGLAdapter {
  meridian = 0;

  project(lon, lat) {
    return super.project(lon + this.#meridianInView(), lat);
  }

  unproject(x, y) {
    const { lng, lat } = super.unproject(x, y);
    return { lng: lng - this.#meridianInView(), lat };
  }

  /** Every shape passes through here on its way to the map, whether Terra Draw hands it over or has it read from its store. */
  renderFrame(changes, ...styling) {
    const placed = (shapes) => shapes.map((it) => ({ ...it, geometry: withLongitudes(it.geometry, (lon) => lon + this.meridian) }));
    const { created, updated, unchanged } = changes;
    super.renderFrame({ ...changes, created: placed(created), updated: placed(updated), unchanged: placed(unchanged) }, ...styling);
  }

  #meridianInView() {
    return beside(this.meridian, super.unproject(this.getMapEventElement().clientWidth / 2, 0).lng);
  }
}

function modes() {
  const ink = colour("text");
  const area = { fillColor: ink, fillOpacity: 0.06, outlineColor: ink, outlineWidth: 2 };
  const editable = (coordinates) => ({ feature: { draggable: true, coordinates } });
  const byCorners = editable({ draggable: true, midpoints: true, deletable: true });
  return [
    new terra.TerraDrawRectangleMode({ styles: area, drawInteraction: "click-move-or-drag" }),
    new terra.TerraDrawPolygonMode({ styles: area, pointerDistance: 12 }),
    new terra.TerraDrawLineStringMode({ styles: { lineStringColor: ink, lineStringWidth: 2 }, pointerDistance: 12 }),
    new terra.TerraDrawPointMode({ styles: { pointColor: ink, pointWidth: 4 } }),
    new terra.TerraDrawSelectMode({
      pointerDistance: 12,
      flags: { rectangle: editable({ resizable: "opposite" }), polygon: byCorners, linestring: byCorners, point: editable() },
    }),
  ];
}

export class Sketch {
  #map;
  #adapter;
  #draw;
  #finished = new Set();

  constructor(map, changed) {
    this.#map = map;
    this.#adapter = new Adapter({ map, coordinatePrecision: 6 });
    this.#draw = new terra.TerraDraw({ adapter: this.#adapter, modes: modes() });
    this.#draw.start();
    this.#draw.on("finish", (id) => {
      this.#finished.add(id);
      if (!["point", "select"].includes(this.tool)) this.#draw.setMode("select");
      changed();
    });
    this.#draw.on("change", (ids, kind, context) => {
      const edited = ids.filter((id) => (kind === "delete" ? this.#finished.delete(id) : context?.target === "geometry" && this.#finished.has(id)));
      if (edited.length) changed();
    });
    // Terra Draw hears only the map, and would not end a drag that is let go beside it.
    map.getCanvas().addEventListener("pointerdown", ({ target, pointerId }) => target.setPointerCapture(pointerId));
  }

  get tool() {
    return this.#draw.getMode();
  }

  /** The tool that drew the shapes. They are all of one kind, since a width applies to all of an order. */
  get kind() {
    return this.#shapes[0]?.properties.mode;
  }

  /** As GeoJSON, or null if nothing is drawn. */
  get area() {
    const onEarth = (lon) => Number(beside(lon + this.#adapter.meridian, 0).toFixed(6));
    return this.kind ? collection(this.#shapes.map((it) => feature(withLongitudes(asOnTheMap(it.geometry), onEarth)))) : null;
  }

  get #shapes() {
    return this.#draw.getSnapshot().filter(({ id }) => this.#finished.has(id));
  }

  begin(tool) {
    if (tool !== this.kind) this.clear();
    this.#draw.setMode(tool);
  }

  /** Takes the middle of the view as a rectangle, which needs no pointer. */
  takeView() {
    this.clear();
    const { clientWidth, clientHeight } = this.#map.getContainer();
    const corners = [[0.2, 0.8], [0.8, 0.2]].map(([x, y]) => this.#adapter.unproject(x * clientWidth, y * clientHeight));
    const box = corners.flatMap(({ lng, lat }) => [lng, lat]).map((degrees) => Number(degrees.toFixed(6)));
    this.#finished.add(this.#draw.addFeatures([feature(polygonOf(box), { mode: "rectangle" })])[0].id);
    this.#draw.setMode("select");
  }

  clear() {
    this.#finished.clear();
    this.#draw.setMode("static");
    this.#draw.clear();
    this.#adapter.meridian = Math.round(beside(this.#map.getCenter().lng, 0));
  }
}

/** The fields of an order for a file, or for the files of one Shapefile. The site reads them, and says what is wrong. */
export async function areaOfFiles(files) {
  const [{ name }] = files;
  if (files.reduce((sum, file) => sum + file.size, 0) > MOST_FILE_BYTES) {
    throw new Error(`${name} is over ${MOST_FILE_BYTES / 1e6} MB; simplify it`);
  }
  if (files.length > 1 && files.some((file) => /\.(geojson|json|zip|kmz)$/i.test(file.name))) {
    throw new Error("give one file at a time, or the files of one Shapefile");
  }
  if (/\.(geo)?json$/i.test(name)) {
    return { area: await new Response(files[0]).json().catch(({ message }) => Promise.reject(new Error(`${name} is not JSON: ${message}`))) };
  }
  const isPacked = /\.(zip|kmz)$/i.test(name);
  const members = await Promise.all(files.map(async (file) => [file.name, new Uint8Array(await file.arrayBuffer())]));
  const packed = isPacked ? members[0][1] : terra.zipSync(Object.fromEntries(members));
  return { area_file: { name: "area.zip", data: btoa(Array.from(packed, (byte) => String.fromCharCode(byte)).join("")) } };
}
