# A credential in a read-only folder expired without a warning

- **Found by:** an independent test, by a model. Release 0.6.0 has it too.
- **Cause:** the clients warned only if the *first* failure in a row came while renewal was due. The checks of the date fail for the same reason long before that.
- **Fix:** a flag says whether these failures have been warned of, in Go and in Python.
- **Test:** `TestAProgramIsWarnedThatItsCredentialCannotBeRenewed`. The Python client's change has no test.
