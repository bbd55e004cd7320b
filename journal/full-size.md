# Full size: 3 GB through nodes of under 200 MB

**The problem.** At the usual byte scale a capture is 30 KB, and the code took that for granted in six places. The
camera returned whole bytes. Custody read every piece of a window as the window opened. A scrub read the whole
store at one go. A station pushed every piece to both depots, and again twice a second until they had all. A depot
hashed the whole product each time that it spoke of it. And the vault and the API held a product as one blob.

An output of over 16 MB of real bytes now takes another way through each. Smaller ones go as before, because for
them the extra turns of the loop and the extra round trips would be pure cost.

| | a bulky output |
|---|---|
| capture | drawn by strips or tiles while the camera runs, a piece on each turn of the loop, onto a shelf of spools |
| contact | a parcel's bytes are read when its time on the air is over |
| station to depot | offered, and asked for one piece at a time |
| checksum | summed once, a piece at a time |
| vault and API | the pieces are renamed and not joined; served in parts, with `Range`, by any site |

A bulky capture that is itself the product is drawn straight on the north-up grid, with three quarters of the
pixels, so that with its overviews the file is close to the modelled size.

## The run

`python -m benchmarks.full_size DIR`: three satellites, twelve stations, 300 Mbps links, windows of about a minute,
speed 1, one capture of 3,000 MB in 750 pieces. `overfly check` passes, and draws the product again.

| at | what happens |
|---|---|
| 130 s | captured, after 40 s, and on disk 0.03 s later |
| 130 s | 548 MB go down at 294 Mbps, which is all of the link's share for data; 676 MB go by a relay, at 272 |
| 145 s | the station is blacked out in mid-pass; 256 MB take a detour by the other relay |
| 195 s | the camera's satellite is killed, 180 MB into its next pass; it starts again at 205 s |
| 362 s | the rest goes in two passes, 656 and 688 MB, at 294 Mbps |
| 422 s | delivered; a client then fetches it in 8.5 s |

Peak resident memory, with the 119 MB of an idle station: satellites 145 to 148 MB, stations up to 144, control
sites 166 to 172. A site's etcd and planner workers are processes of their own, and are not counted.

## What went wrong

- With a 240 MB capture, the site that served the product took 429 MB. `spawn` made a cycle that held each result
  until a collection, and nodes seldom collect. With that gone and pieces of 4 MB in place of 8, the other sites fell
  from 174 and 198 MB to about 165.
- The first full run, with a load of 90 on 32 cores, took 46 s to write the capture. It logged an overrun, shipped
  late, and passed. Drawing alone goes at 180 MB/s, so a camera that takes 15 s for 3 GB will always overrun.
- In that run a station fell silent for a second as it freed 656 MB. Many files are now removed on a thread.
- After the kill, 157 s pass before data moves. The new order was issued at 242 s, while the pass that the kill had
  broken was still in the contact plan, and arrived only when it was sent again. Since `bb3e078` no order is routed over
  a pass that has broken: `test_no_repair_or_command_is_routed_over_a_pass_that_has_broken`. This run has not been timed again.

## Faults aimed from the record

The faults were first set for 145 s and 195 s. A better plan then captured at 111 s and not at 130, so the camera's last
piece left between 194 and 196 s, and the kill came before or after it by the machine's speed. The test failed in the second
case, rightly, since nothing was left to resume. Now the first station to receive a piece is blacked out, and the camera is
killed once a third has left it. The test asks for more than it did: pieces that left the camera before the kill, and others that
left it for the first time after its restart.

With those faults the run went on for a whole orbit after the delivery. A relay had missed the camera, so it kept what it passed on,
and told nobody until its reminder half an hour later. It now reports such a copy at once, and the test takes 49 s.

## What is not streamed

**Processing steps.** An operation takes whole rasters, and blocks its satellite while it runs. A cloud mask of
500 MB took 1.4 s and 1.3 GB at the peak, so expect about 8 GB for a 3 GB capture. The clients of `overfly run`
also hold a product whole.
