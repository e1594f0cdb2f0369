# Journal

| Directory | One file for each |
|---|---|
| [decisions/](decisions) | Design decision: the problem, every option with its figures, what failed, and the choice |
| [bugs/](bugs) | Bug, named `ID-SUBJECT.md`: its trigger, cause, attempted fixes and test |
| [reports/](reports) | Independent test or review |
| [runs/](runs) | Past measurement |

[The index](INDEX.md) lists them all; `journal/generate-index` rewrites it.

Paths that begin with `findings/` name scripts of commit `d1ef71d6f3`, the last that has that directory. Tests in CI cover their fixed bugs,
and `system-tests/scripts` has the recorder and the scripts of open bugs. A report's name begins with the prefix of its bugs' ids.

A bug's state is only in its own file. An open bug has `**State:** open.` below its title, and a client's own defect has `**State:** client defect.`

```sh
grep -l '^\*\*State:\*\* open' journal/bugs/*
```
