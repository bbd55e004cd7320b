# Dask's settings for a cluster that runs studies. docs/studies.md says how to use them.
# A Dask port runs any code that is sent to it, so every connection must prove that it holds the cluster's key.
# The key's path is relative to where a command starts, which is the top of the checkout.
distributed:
  comm:
    require-encryption: true
    default-scheme: tls
    tls:
      ca-file: out/dask.pem
      scheduler: { cert: out/dask.pem }
      worker: { cert: out/dask.pem }
      client: { cert: out/dask.pem }
  scheduler:
    # Runs have processes of their own, so a worker that is silent for this long is really gone.
    worker-ttl: 60s
    # Dask's web servers ask for no key, so they get no pages.
    http: { routes: [] }
  worker:
    http: { routes: [] }
