// Usage: Collectible ADDRESSES NAME unload|exit. It holds a lease in a collectible context, and ends in one of two ways.
using System;
using System.Runtime.Loader;

public static class Collectible
{
    public static void HoldLease(string addresses, string name) => RingKV.Client.Connect(addresses).OpenWriter(name, leaseMilliseconds: 3000);

    static void Main(string[] arguments)
    {
        var context = new AssemblyLoadContext(null, isCollectible: true);
        Type loaded = context.LoadFromAssemblyPath(typeof(Collectible).Assembly.Location).GetType(nameof(Collectible));
        loaded.GetMethod(nameof(HoldLease)).Invoke(null, new object[] { arguments[0], arguments[1] });
        if (arguments[2] == "unload") context.Unload();
        Environment.Exit(0);
    }
}
