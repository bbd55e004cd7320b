// Places one order at most, however many answers are lost, and never takes an old order for a new one.

import { SEND_WAIT_WALL_S, call, get, repeated, segmentOf } from "../api.js";

const COLLECTIONS = { order: "orders", standing: "standing-orders" };
const [CREATED, CONFLICT] = [201, 409];
/** There is no such order, or it is somebody else's. */
const NOT_OWN = [403, 404];

const lookUp = ({ view, key }) =>
  get(`${COLLECTIONS[view]}/${segmentOf(key)}`).catch((error) => (NOT_OWN.includes(error.status) ? null : Promise.reject(error)));

export class Placing {
  /** The `view` and `key` of the last try, if that may have placed an order. */
  #doubted = null;

  get isInDoubt() {
    return this.#doubted !== null;
  }

  /** Returns an `order`, its `view`, and who has placed it: `"this try"`, `"an earlier try"`, or `"another"`. */
  place(request) {
    return repeated([503], async () => {
      const doubted = this.#doubted;
      const earlier = doubted && (await lookUp(doubted));
      if (earlier) return { order: earlier, view: doubted.view, by: "an earlier try" };
      const [view, key] = [request.schedule ? "standing" : "order", request.key];
      const isRepeat = doubted?.view === view && doubted.key === key;
      // Only if the name was free before the first try can an order that is found later be that try's.
      const old = !isRepeat && (await lookUp({ view, key }));
      if (old) return { order: old, view, by: "another" };
      this.#doubted = { view, key };
      const otherwise = isRepeat ? "an earlier try" : "another";
      try {
        const answer = await call(COLLECTIONS[view], SEND_WAIT_WALL_S, null, { method: "POST", body: request });
        if (answer.status !== CREATED) this.#doubted = doubted;
        return { order: await answer.json(), view, by: answer.status === CREATED ? "this try" : otherwise };
      } catch (error) {
        if (error.status < 500) this.#doubted = doubted;
        const order = error.status === CONFLICT && (await lookUp({ view, key }));
        if (!order) throw error;
        return { order, view, by: otherwise };
      }
    });
  }
}
