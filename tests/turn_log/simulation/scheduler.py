"""Runs coroutines in virtual time. The order of events depends only on their delays."""

import heapq
import itertools


class Future:
    """The first `resolve` wins. An exception as the outcome is raised in the awaiting task."""

    def __init__(self):
        self.is_done = False
        self.outcome = None
        self.on_done = None

    def resolve(self, outcome=None):
        if not self.is_done:
            self.is_done, self.outcome = True, outcome
            if self.on_done:
                self.on_done()

    def __await__(self):
        if not self.is_done:
            yield self
        if isinstance(self.outcome, Exception):
            raise self.outcome
        return self.outcome


class Task:
    def __init__(self, coroutine):
        self.ended = Future()
        self._coroutine = coroutine

    def run_step(self):
        if self.ended.is_done:
            return
        try:
            self._coroutine.send(None).on_done = self.run_step
        except StopIteration:
            pass
        else:
            return
        self.ended.resolve()

    def cancel(self):
        self._coroutine.close()
        self.ended.resolve()


class Scheduler:
    def __init__(self):
        self.now_ms = 0.0
        self._events = []
        self._sequence = itertools.count()

    def call_later(self, delay_ms, function, *arguments):
        event = (self.now_ms + delay_ms, next(self._sequence), function, arguments)
        heapq.heappush(self._events, event)

    def sleep(self, delay_ms):
        future = Future()
        self.call_later(delay_ms, future.resolve)
        return future

    def spawn_task(self, coroutine):
        task = Task(coroutine)
        self.call_later(0, task.run_step)
        return task

    def run_until_complete(self, coroutine):
        task = self.spawn_task(coroutine)
        while not task.ended.is_done:
            self.now_ms, _, function, arguments = heapq.heappop(self._events)
            function(*arguments)
