# A scene in Web Mercator ended at 180 degrees

**Mechanism.** Imaging. **Harm.** Wrong answer.

**Found by** independent testing of an analyst's work (model-run), as user 8.

**How it showed.** 55% of a tile of Fiji had data.

**Cause.** PROJ puts ground past 180 degrees at the map's other edge, where the file is not.

**Fix.** A scene that runs past the edge of a cylindrical map is also read one turn of the Earth away.

**Tests.** `test_a_scene_keeps_its_ground_past_the_edge_of_its_map`.

**Cost.** Such a scene is warped twice.
