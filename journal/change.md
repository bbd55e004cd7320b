# `change` is a difference of NDVI, with holes where it cannot tell

**The problem.** `change` had gathered a rule for each of its bugs: a vote among neighbours, a blur, a second reading of the past under a capture's holes, a match of bright
specks against neighbouring scenes, and a comparison of brightness with an earlier scene's cloud. Two wrong answers were still open. Scraps between holes were marked, and
clouds smaller than a pixel of the capture were marked as a loss. The vote and the blur also wrote "no change" where they only had doubts.

This page tells of the blur rule. That now serves only where the two sides cannot be [made alike](bugs/change-made-its-two-sides-differently.md).

**What it does.** There are three reasons for a hole, and no rule ever alters a difference.

1. The pixel is cloud, or cloud has shifted its NDVI by a third of the threshold. That is judged at the scene's own resolution, for the captured scene as for the earlier one.
   It stands for the cloud mask that a provider ships with a scene. No step could find such cloud, since the camera has blended it in.
2. The present covers only a part of the pixel.
3. The difference reaches the threshold, but lies next to cloud or does not last when both pictures are blurred.

**The third rule's options.** Eight places of the synthetic Earth, captures of 2,000 MB, the recipe's chain. "No time" compares a capture with the ground of the same moment, so every mark is false.

| rule | marked in no time | marked after a month | pixels with data after a month |
|---|--:|--:|--:|
| before: three neighbours agree | 0.27% | 4.3% | 84.7% |
| outside the range of the past's neighbours | 0.19% | 1.8% | 78.4% |
| half of the threshold is left after blurring | 0.22% | 4.8% | 81.2% |
| **three quarters are left** | 0.03% | 3.4% | 80.0% |
| all of it is left | 0.17% | 2.3% | 78.8% |

The range of the neighbours can be proved for mixtures, but it marked 14% of equal scenes whose fields are smaller than a pixel, since the past's means span less than its ground.

**A wrong guess.** Up to a fifth of the scraps' pixels stayed marked, and we took the reach of the cloud to be too short. The cause was rounding: the band stored `gain >> 1`, so a loss of 31/256 read as 32/256,
which is the threshold. It now rounds towards zero. The first, second and last rows were measured before that fix; it took the third from 0.38% to 0.22%.
With it, none of 144 cases of specks (in either scene or both, 1 to 15%, masked or not, three sizes of product) has a marked pixel.

**What it cost.** A step of 4,096 pixels takes 1.7 ms, and took 0.5. Roofs are no longer told from clouds: among 5% of specks of 25 m, a product with pixels of 320 m has no data, where it had all.
Under 65% of small clouds, 117 pixels are left where there were over 1,000. Two scenes without near infrared are no longer compared, since their index was no NDVI.

**What is left.** Only marked pixels are ever doubted, so holes fall more often on change. Under 65% of small clouds over felled fields, 34 pixels are left, and few of them are losses where half of the ground is.
Each is within the threshold of its value without cloud, which is what the test asks. In textured forest with 20 m scenes and a product of 64 by 64 pixels, 95% had data, a felling of 2 km read -0.62,
one of 500 m was a hole, and no pixel outside the large one was marked. That run passed `overfly check`, which reads the same scenes.
