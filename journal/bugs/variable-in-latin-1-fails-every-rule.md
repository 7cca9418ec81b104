# One variable that was not UTF-8 failed every Snakemake rule

**How it showed.** Each rule failed, with the false message that the variable was not set.

**Found by.** An independent test.

**Cause.** The plugin named every variable, and `run` took a value that is not UTF-8 for none.

**Fix.** A job's variables are UTF-8, so the plugin leaves any other out, and names it in one warning. `run --env NAME` gives the true reason.

**Test.** `tests/cases/clients/variable-in-latin-1-fails-every-rule.py`.

**Cost.** A rule that does use such a variable finds it unset.
