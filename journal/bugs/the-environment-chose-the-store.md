# A variable in the environment sent products to another server

**Mechanism.** The object store and expiry. **Harm.** Lost data.

**How it showed.** With `AWS_ENDPOINT_URL_S3` set, products went to that server, and the sites gave up their copies (outside 1).

**Found by.** Independent testing against public reports and files (model-run).

**Cause.** The library reads every `AWS_` variable when a client is made, and that one outranks the endpoint that it is handed. It follows the variables for proxies too.

**Fix.** The client is made with all of those hidden.

**Test.** `test_no_variable_sends_an_object_elsewhere`.

**Cost.** A store can no longer be reached through `HTTPS_PROXY`. Products that went elsewhere raise `product_lost` until their objects are copied to the store that the fleet file names.
