# Bug 747: deleted dataset keeps its alert

State: open

Class: broken promise

Cause: Alerts

Known issue: A deleted dataset keeps an alert that cannot be dismissed, and its old green rows.

Found in release 2.0 by the model tester "page".
