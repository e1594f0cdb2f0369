# operator-23: a controller did not start in a directory with a comma

**Found by** the independent test of the operator's tools, with `up --dir eu,west`.

**Cause.** Ratis keeps its directories as one property, which it splits at commas and in which it expands `${name}`.

**Fix.** The properties return the directory as a file, without converting it to text.

**Test.** `RaftMemberTest.restartsInADirectoryWithTheSyntaxOfRatisProperties`, which fails without the fix.
