# A search and an order meant different ground

**Mechanism.** Orders and the catalogue. **Harm.** Wrong answer.

**Found by** independent testing of the order desk and of public clients (model-run), as desk 10 and outside 10.

**How it showed.** A search from 130 W to 60 E found Tokyo. At `/stac`, a `crs` or another copy of the map found nothing.

**Cause.** Orders took every shape the short way round, and the catalogue had a reading of its own.

**Fix.** All three use `orders/geojson.py`, which decides edge by edge. A polygon's edge is as written up to 270 degrees. The catalogue answers 400 where an order and RFC 7946 would differ.

**Tests.** `test_an_area_is_the_same_ground_wherever_it_is_given` and `test_the_catalogue_refuses_what_an_order_and_the_standard_read_differently`.

**Cost.** `/stac` refuses a ring that crosses itself, as an order does. An order's edge of 90 degrees or more across the antimeridian must be written with a longitude past 180.
