"""Threads for work that must not outlast a call's deadline.

Unlike an executor's, they do not keep the program from ending. They are used again because OpenSSL
takes a global lock as a thread begins and ends, and a child that is forked just then hangs on it.
"""

from __future__ import annotations

import contextvars
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from functools import partial
from queue import Empty, SimpleQueue
from typing import Any, TypeVar

T = TypeVar("T")

_Job = tuple[Callable[[], Any], Future[Any]]
_IDLE_S = 60.0

# An inbox belongs to whoever takes it out.
_idle: dict[SimpleQueue[_Job], bool] = {}
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_idle.clear)


def start_thread(work: Callable[[], T]) -> Future[T]:
    """Runs `work` on an idle thread, or else on a new one."""
    result: Future[T] = Future()
    result.set_running_or_notify_cancel()
    try:
        inbox, _ = _idle.popitem()
    except KeyError:
        inbox = SimpleQueue()
        threading.Thread(target=_serve, args=[inbox], daemon=True).start()
    inbox.put((partial(contextvars.copy_context().run, work), result))
    return result


def _serve(inbox: SimpleQueue[_Job]) -> None:
    while _serve_one(inbox):
        pass


def _serve_one(inbox: SimpleQueue[_Job]) -> bool:
    try:
        work, result = inbox.get(timeout=_IDLE_S)
    except Empty:
        return not _idle.pop(inbox, False)
    try:
        finish = partial(result.set_result, work())
    except BaseException as error:
        finish = partial(result.set_exception, error)
    _idle[inbox] = True
    finish()
    return True
