# The order desk

## The problem

One job takes 64 tiles within 400 km. So a flood, a pipeline or three ports in one file were refused, a daily watch was an order a day by hand, and nothing called back.
All of that needs state that outlasts a leader, and none of it should cost the leader's loop anything.

## The design

Each site has one more process, which is a client of ground control. The choices were made by argument, and only the chosen side was built.

| question | chosen | not chosen, and why |
|---|---|---|
| How is a job made only once? | Its key follows from its order, and ground control admits a key once | A fenced single writer. It would still need the key, for a lost answer |
| Who submits? | One clerk, by a lease that only saves work | The leading site's desk. That one may be down while its site leads |
| What is a standing order's period? | An ordinary order, written in the commit that moves the schedule on | A list within the standing order, which needs its own status, cancellation and messages |
| Where do a webhook's messages wait? | For jobs, nowhere: it has a cursor in the stream of changes | An outbox for all, which grows by every job while a receiver is away. Orders are few, and have one |
| Where are GIS files read? | In the desk's worker, from which all other GDAL drivers are removed | In the client, where removing drivers would break the user's own GeoPandas |

## Measured

Merlin with three control sites ran at speed 200, on two cores of a loaded machine. One analyst with the default quota placed three orders at once, in two runs.

| order | parts | time to place | all delivered after |
|---|---|---|---|
| fifty ports | 50 | 0.18 s | 127 and 135 min |
| a flood of 200 km | 16 | 0.12 s | 130 and 145 min |
| a pipeline of 900 km, 2 km wide | 18 | 0.17 s | 68 and 58 min |

A quote for the ports took 0.65 s. The whole Earth was refused in 0.19 s, or in 2.1 s when the worker had to start.
A desk took 118 MB (PSS), and 3.6 to 5.5 s of CPU with its start.

## What was wrong at first

A review found these before any user did.

- An owner's oldest order always went first, so one whose submissions never got an answer held up all later ones. They now take turns.
- After a failure a webhook began its batch again. A receiver that failed every third time never got through six messages.
- After a restore, a forgotten period was called missed although its job was delivered. A part's key is now looked up before it is given up.
- A link was tied to its maker's name, and so outlived the replacement of a leaked token.
