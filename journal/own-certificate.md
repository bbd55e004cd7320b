# The operator's own certificate

A cluster's link failed in GDAL, which does not know the fleet's authority, and only a proxy could help.

The certificate is an option of `overfly host`, and no part of the bundles, since reissuing those stops a cluster and a public certificate is renewed every few months.
A client with `ca.pem` does not trust the public authorities unless `OVERFLY_API_CA` names them, since whoever took over a site's name could then get the operator's token.
That was `SSL_CERT_FILE` at first, but many machines set it to the public authorities for other programs.
So that the bundles' clients need nothing, a site keeps the fleet's certificate for its own address unless the operator's names that.

A host refuses to start with bad files, since the operator is then watching. A site that runs keeps what it had and logs why, since a client's certificate must not stop ground control.
