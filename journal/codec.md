# One codec, which keeps what it does not know

**The problem.** About 40 modules called MessagePack themselves, and no format could take an addition. msgspec drops an unknown field in silence, so a
node of the release before would strip it from every record that it rewrote. A new kind of message failed to decode, and was logged as an attack.
`Telecommand` had a field for every order, and was sent as `astuple(message)[:-4]` to save four bytes, which dropped the wrong field once one was added.

**The choice.** `model/codec.py` writes `[format, era, body]`. Every type that is sent or stored tells msgspec to *refuse* unknown fields. So data with
nothing unknown in it is decoded by msgspec alone, as before. Only a refusal starts a slow path, which reads the value part by part, and makes a subclass with
the further fields. `replace` keeps the subclass, every encoder writes its fields in their places, and it compares and hashes as its base does.

| option | verdict |
|---|---|
| refuse, then widen by a subclass | chosen: no cost without unknown fields, and no change to the code that uses a value |
| a field `unknown` in every type | it costs a byte in every nested array, shows in the API's JSON, and is in the place that the next field needs |
| take the slow path if the stamp's format is newer | an earlier release that rewrites a record stamps it with its own format, so the next reader would drop the fields |
| encode again, and compare lengths | a whole number in a float's field comes back eight bytes longer, and many defaults are `0` |
| protobuf | every type would need a twin, as `rpc.md` found |

Only the first was built.

**What it costs.** These are means over the traffic of one simulation with eight jobs, at `e5623a60` and with the codec. Times are the best of 60 passes,
on a machine that was busy, and differed by up to a half between runs.

| | bytes before | after | decoding before, µs | after |
|---|--:|--:|--:|--:|
| a command | 952 | 967 | 8.8 to 9.4 | 10.2 to 11.1 |
| any other order | 12.4 | 14.5 | 0.6 | 1.0 to 1.2 |
| telemetry | 182 | 190 | 2.1 to 2.9 | 2.7 to 3.3 |
| a control bundle's framing | 198 | 201 | 25 to 34 | 29 to 31 |

The stamp is three bytes of each. The rest is the era in outputs and reports, and the kind's tag. The command's size is from before commands carried warrants, which
make it 1,030. Telemetry with one unknown field takes 57 to 77 µs, which a node pays only while it hears from a later release.

**What went wrong.**

- The first version required a stamp of at least its own format. The next release would have refused all of this one's data, by raising one constant.
- The label of a product's part was a subclass of `Delivery` that was read as a `Delivery`, to drop a field. Now that field stayed, and would have shown in the API.
  The label now holds a `Delivery` instead.
- Refusing unknown fields also holds for JSON, so a client of this release would have failed on a later one's answers, and the OpenAPI description said
  `additionalProperties: false`. Clients read through the codec, and the description leaves that out of answers.
- A relay keeps unknown fields unread and unsigned, and its rations count only what it knows. So a label's size is now limited by what its known fields explain.
- The slow path knew lists, tuples and sets, but not `Sequence`. A cluster in which one host added a field to every type showed it: the planner workers died on the first
  change to their ledger. A test now adds a field to every part of every type.
- `msgspec.defstruct` fails for a base with a metaclass of its own, which mypy needs before it lets frozen and mutable types share a base. Calling the metaclass works.

**What it does not cover.** A value that a release makes anew has only that release's fields: a repair's new plan, or what a leader has learned. A job's history, the packed
reservations and the header of an image have no stamp of their own, since a digest or a checksum covers their bytes. What holds them has one.
