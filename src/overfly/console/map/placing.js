// Places one order at most, however many answers are lost, and never takes an old order for a new one.

import { SEND_WAIT_WALL_S, call, get, repeated, segmentOf } from "../api.js";

const COLLECTIONS = { order: "orders", standing: "standing-orders" };
const [CREATED, CONFLICT] = [201, 409];
/** There is no such order, or it is somebody else's. */
const NOT_OWN = [403, 404];

const viewOf = ({ schedule }) => (schedule ? "standing" : "order");
const post = (request) => call(COLLECTIONS[viewOf(request)], SEND_WAIT_WALL_S, null, { method: "POST", body: request });
const nullIf = (statuses) => (error) => (statuses.includes(error.status) ? null : Promise.reject(error));
/** The order that has the request's name, on any terms. */
const lookUp = (request) => get(`${COLLECTIONS[viewOf(request)]}/${segmentOf(request.key)}`).catch(nullIf(NOT_OWN));

export class Placing {
  /** The requests that may have placed an order, by their JSON. The name of each was free before it was first sent. */
  #doubted = new Map();

  get isInDoubt() {
    return this.#doubted.size > 0;
  }

  /**
   * Returns an `order`, its `view`, and who has placed it: `"this try"`, `"an earlier try"`, or `"another"`.
   * `isNewName` says that the name is known to have been free when the form was opened.
   */
  place(request, isNewName) {
    return repeated([503], async () => {
      const earlier = await this.#placedEarlier();
      if (earlier) return earlier;
      const old = !isNewName && (await lookUp(request));
      const { order, isNew } = old ? { order: old } : await this.#send(request);
      if (isNew) return { order, view: viewOf(request), by: "this try" };
      // An earlier try may have taken effect only just now.
      return (await this.#placedEarlier()) ?? { order, view: viewOf(request), by: "another" };
    });
  }

  async #send(request) {
    try {
      const answer = await post(request);
      return { order: await answer.json(), isNew: answer.status === CREATED };
    } catch (error) {
      if (!(error.status < 500)) this.#doubted.set(JSON.stringify(request), request);
      const order = error.status === CONFLICT && (await lookUp(request));
      if (!order) throw error;
      return { order };
    }
  }

  /** Only the site can tell whether an order is of a request. Sending that again places nothing while its name is taken. */
  async #placedEarlier() {
    for (const [text, request] of this.#doubted) {
      if (!(await lookUp(request))) continue;
      const answer = await post(request).catch(nullIf([CONFLICT]));
      if (answer) return { order: await answer.json(), view: viewOf(request), by: "an earlier try" };
      this.#doubted.delete(text);
    }
    return null;
  }
}
