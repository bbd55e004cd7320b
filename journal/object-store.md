# Products in an object store

**The problem.** Products could lie only on the control sites' disks.

**Options.** Both were weighed on paper, and only the second was built.

1. Put the store behind the port `Disk`, in place of a blob's file. No core would change. But that port blocks, so a slow store would stop a site's heartbeats. Each site would have
   objects of its own, which would be of no use once its disk was lost.
2. Make the store one more holder that all sites share, behind a port with futures. An object's name follows from the job's record, so a product outlasts every site's disk.

Delivery is the same with and without a store, so no job waits for it. A site releases its copy only after it has read the same bytes back.
Every site deletes a removed product's objects, each after its own upload has ended. That repeats a cheap call, and spares an agreement between the sites.

`obstore` is the library. It is always handed its keys, from a file, so it never goes looking for any. The tests use SeaweedFS 4.18 on loopback. No other server has been tried.

**What it costs.** Each product is read back once by each of its sites. A site that stands in for another reads from the store every product that has become its own: see [why asking is not enough](bugs/spoilt-objects.md).

Testing later gave [each object an owner](bugs/objects-had-no-owner.md), [the store a sweep](bugs/lost-objects-went-unnoticed.md), and [deletions a queue](bugs/the-stores-failures-had-no-owner.md).
