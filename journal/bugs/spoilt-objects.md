# An object that a failed upload had left counted as a copy

**Mechanism.** The object store and expiry. **Harm.** Lost data.

A site gives up its copy of a product only once the store has given back the same bytes. But a site that *lacked* the product only asked whether objects of its
names existed. If the store had spoilt the upload, they did. A site with a new disk then made no copy and became ready, so replacing the product's two sites in turn
lost it. A server that drops an object's metadata would have done that to every product. It was found by reading, and is staged in
`test_an_object_that_the_store_has_spoilt_is_no_copy`.

| option | verdict |
|---|---|
| Delete an object that does not read back | It could delete what another site has just verified and given up its copy for. |
| Write a further object once the product has been read back | It is cheap to ask for, but says nothing of later damage, and doubles the objects of small products. |
| Read the product, and compare its checksum with the record's | Chosen. The port lost its call `has`. |

It costs one download of each product for a site with a new disk, or one that stands in for another. Without a store, that site would fetch as much from the others.
