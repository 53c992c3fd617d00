// Checks the tasks of the binding, and the unload of a domain, against the cluster in the first argument. It runs on .NET and Mono.
#if NETCOREAPP
#pragma warning disable CS8600, CS8602, CS8604
#endif
using System;
using System.Linq;
using System.Runtime.CompilerServices;
using System.Threading;
using System.Threading.Tasks;
using RingKV;

// A game that ends with everything open.
public class Game : MarshalByRefObject
{
    public void Start(string addresses, string name)
    {
        Client client = Client.Connect(addresses, timeoutMilliseconds: 60000);
        Writer writer = client.OpenWriter(name, leaseMilliseconds: 60000);
        View view = client.OpenView();
        view.Watch(name).WaitAndDispose();
        view.OpenReader().TryGet(name, out Item item);
        writer.Done().AsTask();
        Future done = writer.Done();
        new Thread(() => { try { done.Wait(); } catch (RingKVException) { } }) { IsBackground = true }.Start();
        writer.Put(name, new byte[] { 7 });
    }
}

static class Program
{
    static readonly string prefix = Guid.NewGuid() + "/";

    static void Require(bool condition, string description)
    {
        if (!condition) throw new Exception("expected " + description);
    }

    static async Task RequireStatus(Task task, Status expected)
    {
        try { await task; } catch (RingKVException error) when (error.Status == expected && error.Message != "") { return; }
        throw new Exception($"expected Status.{expected}");
    }

    static async Task CheckTasks(Client client)
    {
        Writer owner = await client.OpenWriterAsync(prefix + "owner"), other = await client.OpenWriterAsync(prefix + "other");
        // More tasks are pending than the pool has threads.
        Task<Item[]>[] closes = Enumerable.Range(0, 2000).Select(index => owner.Done().AsTask()).ToArray();
        string[] keys = Enumerable.Range(0, 500).Select(index => prefix + "é" + index).ToArray();
        Item[][] saved = await Task.WhenAll(keys.Select((key, index) => owner.PutAsync(key, BitConverter.GetBytes(index), new PutOptions { TTLMilliseconds = 3600000 })));
        Item[] items = await client.Fetch(keys);
        Require(Enumerable.Range(0, keys.Length).All(index => saved[index][0].Key.ToString() == keys[index] && BitConverter.ToInt32(items[index].Value.ToArray(), 0) == index), "each task's own result");
        using (Future ttl = client.FetchTTL(keys[0])) Require((await ttl.WaitAsync())[0].IsFound && ttl.TTLNanoseconds > 3000000000000, "a TTL of about an hour");
        await RequireStatus(other.PutAsync(keys[0], new byte[0]), Status.NotOwner);
        await other.DisposeAsync();

        using (WriterWatch watch = client.WatchWriters(prefix + "owner"))
        {
            using (Future first = watch.Poll()) Require((await first.WaitForWriterEventsAsync()).Single().IsAlive, "a live writer");
            using (Future idle = watch.Poll())
            using (var cancellation = new CancellationTokenSource(10))
            {
                Task cancelled = idle.WaitForWriterEventsAsync(cancellation.Token);
                await Task.WhenAny(cancelled);
                Require(cancelled.IsCanceled && !closes.Any(close => close.IsCompleted), "only the cancelled task to end");
            }
            await owner.DisposeAsync();
            using (Future next = watch.Poll()) Require((await next.WaitForWriterEventsAsync()).Single().State == WriterState.Closed, "the event of a cancelled poll");
        }
        foreach (Task close in closes) await RequireStatus(close, Status.Closed);
        // The completion thread ends when it is idle, and the next task starts another.
        await Task.Delay(300);
        Require((await client.Fetch(keys[1]))[0].IsFound, "a result after an idle period");
    }

    // Without a close the library would renew the lease, and the writer would stay alive.
    static async Task RequireClosedWriter(Client client, string name)
    {
        using (WriterWatch watch = client.WatchWriters(name))
        using (var cancellation = new CancellationTokenSource(120000))
        {
            for (WriterState state = WriterState.Alive; state != WriterState.Closed;)
            {
                using (Future poll = watch.Poll()) state = (await poll.WaitForWriterEventsAsync(cancellation.Token)).Single().State;
            }
        }
        Require((await client.Fetch(name))[0].Value.ToArray().Single() == 7, "the game's last write");
    }

#if NETCOREAPP
    // Returns a reference that is alive until the game's assemblies are collected.
    [MethodImpl(MethodImplOptions.NoInlining)]
    static WeakReference RunAndUnloadGame(string addresses, string name)
    {
        var context = new System.Runtime.Loader.AssemblyLoadContext(name, isCollectible: true);
        context.LoadFromAssemblyPath(typeof(Client).Assembly.Location);
        Type type = context.LoadFromAssemblyPath(typeof(Game).Assembly.Location).GetType(nameof(Game));
        type.GetMethod(nameof(Game.Start)).Invoke(Activator.CreateInstance(type), new object[] { addresses, name });
        context.Unload();
        return new WeakReference(context, trackResurrection: true);
    }
#else
    [MethodImpl(MethodImplOptions.NoInlining)]
    static WeakReference RunAndUnloadGame(string addresses, string name)
    {
        AppDomain domain = AppDomain.CreateDomain("game");
        ((Game)domain.CreateInstanceAndUnwrap(typeof(Game).Assembly.FullName, nameof(Game))).Start(addresses, name);
        AppDomain.Unload(domain);
        return new WeakReference(null);
    }
#endif

    static async Task CheckAll(string addresses)
    {
        Client client = await Client.ConnectAsync(addresses, timeoutMilliseconds: 60000);
        await CheckTasks(client);
        for (int round = 0; round < 3; round++)
        {
            WeakReference unloaded = RunAndUnloadGame(addresses, prefix + "game" + round);
            await RequireClosedWriter(client, prefix + "game" + round);
            for (int attempt = 0; unloaded.IsAlive; attempt++, await Task.Delay(50))
            {
                Require(attempt < 2400, "no thread that keeps the unloaded assemblies");
                GC.Collect();
                GC.WaitForPendingFinalizers();
            }
        }
#if UNITY_EDITOR
        RuntimeHelpers.RunClassConstructor(typeof(PlayModeHook).TypeHandle);
        new Game().Start(addresses, prefix + "played");
        UnityEditor.EditorApplication.LeavePlayMode();
        client = await Client.ConnectAsync(addresses, timeoutMilliseconds: 60000);
        await RequireClosedWriter(client, prefix + "played");
#endif
        await client.DisposeAsync();
    }

    static void Main(string[] arguments)
    {
        CheckAll(arguments[0]).GetAwaiter().GetResult();
        Console.WriteLine("passed");
    }
}
