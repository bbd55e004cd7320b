# Set-up and start

`make setup` took 210 to 250 s and said "under a minute". Compiling was 165 s of that, nearly all on one core, and a first
`overfly up` from a wheel was silent for 149 s. `python -m benchmarks set_up` measures the rows below. They were taken on
five cores of a machine whose other cores were busy.

## Compiling

| each row adds to the one above | wall, s | CPU, s | runs |
|---|--:|--:|--:|
| before, from the profile of `a3a915ed` | 147 or more | 165 | |
| no copy for each constant argument, and no wrapper where a kernel calls a kernel | | 131 | 1 |
| a pool of five | 39, 39 | 148, 155 | 2 |
| a second set-up, which only loads them | 2.0 to 4.5 | 2 to 5 | 4 |

The first two changes were not measured apart. `find_offloads` takes 25 s with its callees, so more cores gain little.
The logs of 100 swarm seeds are equal. On 177 jobs of `paper_day` the plans are equal too, and the median plan took 48.9, 50.0
and 49.5 ms, against 48.1, 50.0 and 47.9 ms before, in three pairs side by side.

- **Constants.** Numba types a constant argument as its value, so `clamp` was compiled ten times. `Kernel` widens those types. A kernel that is
  given both 32 and 64 bits still has two signatures, since casting them could change results.
- **Wrappers.** Python crashes if it calls a kernel that has no wrapper, and tests call inner kernels. So no kernel is marked as inner. Each has a
  bare twin for other kernels to call. The few that both call are compiled twice, which costs about 12 s of the pool's CPU. A prototype that chose by
  searching the source took 108 s.
- **Signatures for the pool.** Annotations lack an array's dimensions, and processes that all play the warm-ups meet the kernels in one order and wait for each
  other. So `signatures.json` lists them. A wrong list costs only time, and a test keeps it right. The list showed that no warm-up had ever
  called the kernels of a dense fleet's contact plan, so Kestrel's first start compiled those in every maker at once.
- **The key.** Numba's cache looks at one file, so set-up used to delete it. A digest of all the kernels' files would miss the constants of `model/`, and would
  compile everything after an edit to a comment. The key is now a digest of the bytecode and of each callee and constant that it reaches, with the names
  of the arguments' fields. It holds no path, so checkouts share `~/.cache/overfly/kernels`. One release takes 14 MB.
- **Several processes.** Numba numbers a kernel's files in an index that it rewrites without a lock, so two processes that save different signatures
  can give one the other's code. Each signature now has a folder to itself. Its lock only saves work.
- **What rests on numba.** No private name is used, but `CPUDispatcher.compile`, `get_call_template` and `get_overload` are not in its manual.
  `tests/compiling` is there to catch a change in them.

A whole `make setup` in a fresh copy took 144 s, of which 104 went to pip and the `.pyc` files. Running its script again took 32 s, mostly in pip.

## Starting a fleet

| seconds until the endpoints are written | the tutorial's | its restart | Kestrel |
|---|--:|--:|--:|
| before | 8.5, 8.5 | 10.4, 9.8 | 22.0 |
| the kernels are loaded once | 7.3, 7.4 | 9.3, 9.3 | 22.0, 28.6 |
| nodes are forked 32 at a time | 7.3, 8.0, 7.8 | 9.2, 9.6, 10.3 | 20.6, 26.7, 20.8 |
| the target | 5 | | 15 |

**Both targets were missed.** The second pair of Kestrel's runs met a busier machine. The profile's 34 s did not recur with all kernels compiled.

- Kestrel's start is bound by these five cores. It takes 76 s of CPU: 30 for the contact plan, 17 for the nodes, 12 for the desks' imports and 7 for the fork server.
  The guess that forking in turn cost 10 s was wrong here, since the nodes fill the cores meanwhile. A third of the contact plan is the contacts across a block's two ends,
  which both neighbours work out.
- The tutorial's start is a chain: 1.1 s for the launcher, 3.4 s for the fork server, and 2.9 s for the sites, etcd and the first election.
- Looking for the first leader every 20 ms, in the sites and the launcher, wrote the endpoints at 7.0 and 7.4 s. But the first answers came no sooner,
  at 7.9 and 8.3 s against 7.7 and 8.2, so it was not kept. Starting the desks later would likewise only move the wait to the first order.
- Not tried: starting the fork server beside the launcher's imports, forking the desks from a process that has their libraries, and sharing the blocks' ends.
