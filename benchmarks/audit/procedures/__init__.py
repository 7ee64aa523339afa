"""An operator's procedures on a deployment, under the audit's clients and checker."""
