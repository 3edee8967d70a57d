# Readable remote files were refused

- **Found by:** An independent tester (a model).
- **Symptom:** A server that offers gzip "ignored the Range header". One short body or stray status 200
  ended a command. S3 credentials without the permission to list failed on the absent `.idx` or
  prepare.json.
- **Cause:** Range requests accepted compression. The checks of a response were outside the retry loop. s3fs
  reports that absent key as PermissionError.
- **Fix:** Range requests ask for `identity`, and a wrong response is a failed request. A denied optional
  file is absent if the directory cannot be listed and the token file is still readable.
- **Cost:** A server without ranges is reported after four requests.
- **Test:** `test_remote_backends.py`.
