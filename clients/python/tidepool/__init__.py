"""A client of Tidepool, which tells the two copies of a block volume which is primary. See docs/python-and-c.md."""

from .client import Client
from .reply import News, Outcome, Page, Record, Reply, Unanswered

__all__ = ["Client", "News", "Outcome", "Page", "Record", "Reply", "Unanswered"]
