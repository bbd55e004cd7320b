# A lasting token that is sent in the clear

**The problem.** Without `--tls`, `overfly up` serves plain HTTP on loopback. Once it has ended, another user of the machine can take its port. `curl`, and a person who signs in at a page from that port, then give that user a token from `overfly token add`, which works again at the next start.
[The first token](bugs/the-first-token-outlived-its-port.md) ends with each such run, and Overfly's own clients send only sessions.

The stranger then has every byte that the holder has. So no rule about what a request says can tell the two apart. These options were weighed on paper, and none was built.

| option | why not |
|---|---|
| Accept a lasting token over plain HTTP only within a session | Anybody who has the token can make the session. It would protect only by breaking `curl`, and the sign-in would still leak. |
| End a token with the run in which it was first sent bare | Every script would lose its token at each restart, and a first use would still leak. |
| Serve plain HTTP only to the fleet's own user, as the kernel names the peer | It shuts out the analysts who have accounts of their own, whose commands are safe today, and any proxy. The stranger could still use the token at a later start with `--tls`. |
| Tie each token to the user who first sends it | It fails behind a proxy, and the stranger may be the first. |
| Have the console seal the token into a session before it sends anything | The stranger answers the open tab with 401, the tab reloads, and the page that asks for the token is then the stranger's. So is any page that is opened anew. |
| Serve TLS by default | This is the one fix. It ends every `http://` URL that users have, and gives each newcomer a browser's warning. |

**State.** It is open, and `tests/known_issues/test_tokens_in_the_clear.py` shows it.
