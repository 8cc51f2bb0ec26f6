# Bug 758: narrow page cuts off refusal

State: open

Class: broken promise

Cause: Status page

Known issue: At a phone's width, the cause of a refusal is cut off.

Found in release 2.0 by the model tester "page".
