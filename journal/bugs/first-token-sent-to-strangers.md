# The first token went to whoever took a down site's port

**Mechanism.** Security. **Harm.** Security hole, crash or hang.

**How it showed.** Under `overfly up`, the launcher reserved each port with a bound socket that had `SO_REUSEADDR`, so that its node could listen there.
So could anybody. With one site killed, a process of another user bound its API port in 11,104 of 297,570 tries over 3 s. Clients fail over by themselves, and
would have sent it an operator's token that could not be replaced. A launcher that was killed also left `endpoints.json` behind, with all its ports free.

**The options for the port.** The launcher could listen itself and hand the socket to each new process of the site. A down site's clients would then wait
for their timeout, where now they are refused at once. Or the launcher and the site can share the port by `SO_REUSEPORT`, which Linux grants only to one user.
We chose that: the other user then bound the port in 0 of 195,796 tries. The fleet's own user still can, and can read the token anyway.

**The file.** The launcher keeps `endpoints.json` locked. Before each try, the client checks that a locked file names that URL. Checking once is not enough:
a stranger who takes a port while the fleet is down makes the next start choose another, and an old client would go on calling the stranger. A process id in the
file would not hold across containers, and testing the data folder's own lock could make a starting fleet believe that another one runs there.

**The token.** `overfly up --new-token` replaces it. The seals of jobs and the witnesses' marks are derived from the first token, and must outlast jobs and restarts.
So the folder keeps the original as `Deployment.secret`, which no longer opens the API.

**What remains.** A client that has only a URL, such as `curl` or a console tab, cannot know that the fleet has stopped. Only `--tls` protects it.
