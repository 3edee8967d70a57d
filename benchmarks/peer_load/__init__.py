"""One real peer under the traffic of sixteen labs."""
