# Journal

| Directory | One file for each |
|---|---|
| [decisions/](decisions) | Design decision: the problem, every option with its figures, what failed, and the choice |
| [bugs/](bugs) | Bug, named `ID-SUBJECT.md`: its trigger, cause, attempted fixes and test |
| [reports/](reports) | Independent test or review |
| [runs/](runs) | Past measurement |

A bug's state is only in its own file. An open bug has `**State:** open.` below its title, and a client's own defect has `**State:** client defect.`

```sh
grep -l '^\*\*State:\*\* open' journal/bugs/*
```
