# No tunnel opened through some ordinary HTTP proxies

- **Found by:** An independent tester (a model), in three ways.
- **Symptom:** A reply to CONNECT in two segments broke every TLS handshake. Only the first address of the proxy's name was dialled.
  A password beyond ASCII got status 407.
- **Cause:** python-socks reads the reply with one `recv`, resolves one address, and encodes the login as Latin-1.
- **Fix:** `net/proxy.py` dials with `open_connection`, sends the percent-decoded login, and reads up to the empty line. The dependency is gone.
- **Cost:** A proxy that expects Latin-1 now needs those bytes in the URL, such as `%F6`. From the diff, not timed: a tunnel takes one CONNECT request and its reply, and the worker imports
  no library for it.
- **Test:** `test_tunnel_starts_after_the_empty_line_of_the_reply`, `test_second_address_of_the_proxy_is_tried`,
  `test_login_is_sent_as_its_percent_decoded_bytes`.
